# The baseline

Tag `baseline`, commit `ec5b4a2`, is the first commit on which `scenarios/flash-sale.yaml` ran to its end with no violation.
One run, seed 101, on one 32-core machine that was also compiling:

| Figure | Value |
| --- | --- |
| Goodput, 40 to 160 s | 0.989 |
| Goodput, 145 to 165 s | 0.998 |
| Reach | 0.976 |
| Cloud node-seconds; nodes at the end | 2,849; 0 |
| Join answer p99, first segment p99, ack p99 | 0.13 s, 0.06 s, 0.12 s |
| Wait p99 | 27.5 s |
| Peak viewers, broadcasters | 112,809, 1,999 |
| Handoffs | 68,670 |

The baseline already has admit-low, spill, gathering, the queue and the forecast, because they were designed together. What each
gains is therefore measured by removing it; see `admission.md`.

## What the first runs got wrong

Three earlier commits ran the surge and collapsed: 104,000 admitted, delivery p99 of 2.8 s, and 125,430 missed segments in a 55 s cut
of the scenario.

1. **A handoff storm.** Relays rebalanced towards any free capacity. During the ramp, the free capacity was exactly what the other
   relays were keeping for the next ten seconds of newcomers. One 38 s run had 27,589 handoffs and 14,086 declined ones, and half of the load
   generator's CPU went into opening connections. Relays now report `Spare`, which excludes their own upgrades and forecast.
2. **The pacer lost link time.** It wrote 20 ms ahead and woke at 10 ms. On a busy machine a fifth or more of the wake-ups were over
   10 ms late, and an idle link cannot be made up: edges that had reserved 85% of the link carried no more than that. It now writes
   36 ms ahead of a 50 ms queue and wakes at 24 ms.
3. **Shedding on lag fed itself.** A lag of 1.6 s cut the rate by a tenth, which also lowered the pacer, which raised the lag.
   Lag now suspends joins and upgrades, and only a sustained one sheds; the pacer stays above what is reserved.

With the three fixed together, the same cut of the scenario had delivery p99 0.97 s and no miss. They were not measured one by one.
My first guess was that the machine was too small. It was busy, but the storm was most of the load.
