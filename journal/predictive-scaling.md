# Predictive scaling

## Problem

Owned capacity is 70% of the peak, the crowd arrives in 15 s, and an instance takes 40 to 90 s to boot. Once admission
caps load, utilisation shows nothing of the demand. Ordering too little leaves a queue; ordering too much costs node-seconds.

## Prior art

From the project's research notes; the original sources were not reopened for this entry.

| System | What it does | What we took |
| --- | --- | --- |
| Netflix Scryer | Forecasts from history (FFT, regression), plans from throughput and start time, pads holidays by hand | Outside knowledge as an input: the sale calendar. Not the history models, since history has no signal for a step |
| AWS predictive scaling | Hourly forecast, launches 300 s early, only scales out, and the largest of all policies wins | The largest signal wins; launch one boot time early |
| Kubernetes HPA | Proportional target, 10% tolerance, scale-in by the highest advice of 300 s, none without metrics; at most doubles per 15 s | Hysteresis, a window maximum for scale-in, none without reports. Not the step limit: tenfold would take four steps |
| Knative | A 60 s average, and a 6 s one when load doubles; may grow 1,000-fold at once | Two time scales, and one-step orders |
| Holt-Winters | Level, trend and season, optionally damped | Only the damping. One damping constant cannot fit both a step and a slow ramp, so a burst is continued for 5 s, and only growth seen in four consecutive 10 s windows for a whole boot |

## Comparisons (model results)

Every figure in this section is from `vokalo plan` on the file's own seed, not from a real run. The model is deterministic.
Goodput is the file's first window (the whole run for the last two files). It exceeds 1 where the file's ceiling assumes a slower scaler.

| Scenario | Scaler | Goodput | Reach | Wait p99 (s) | Node-seconds |
| --- | --- | --- | --- | --- | --- |
| flash-sale | reactive | 0.977 | 0.979 | 28.0 | 2,637 |
| | + forecast (default) | 1.007 | 0.981 | 26.8 | 2,938 |
| announced-sale | reactive | 0.804 | 0.986 | 18.4 | 1,514 |
| | + forecast | 0.831 | 0.988 | 17.1 | 1,839 |
| | + calendar | 1.040 | 1.000 | 0 | 3,245 |
| | + both (default) | 1.040 | 1.000 | 0 | 3,245 |
| cold-burst | reactive | 1.009 | 0.776 | 159 | 1,952 |
| | + forecast (default) | 1.026 | 0.785 | 159 | 2,052 |
| second-wave | reactive | 0.813 | 0.924 | 49.2 | 1,968 |
| | + forecast (default) | 0.828 | 0.929 | 46.8 | 2,176 |
| wrong-calendar | reactive | 0.756 | 0.813 | 62.2 | 928 |
| | + forecast | 0.781 | 0.835 | 56.3 | 992 |
| | + calendar | 0.860 | 0.917 | 51.8 | 1,688 |
| | + both (default) | 0.876 | 0.928 | 46.0 | 1,718 |

The forecast buys 0.02 to 0.03 of goodput for 5 to 21% more node-seconds. The calendar removes the queue and doubles the
cost. Its gain in `wrong-calendar` is partly luck: instances rented for the false sale are still there for the real one.
(The p99 of `cold-burst` is viewers who gave up, who count with their whole stay.)

| Scenario | Admission | Goodput | Reach | Wait p99 (s) | Viewers queued |
| --- | --- | --- | --- | --- | --- |
| flash-sale | low, then upgrade | 1.007 | 0.981 | 26.8 | 16,430 |
| | as requested | 1.037 | 0.873 | 56.0 | 55,300 |
| announced-sale | low, then upgrade | 1.040 | 1.000 | 0 | 100 |
| | as requested | 1.058 | 0.998 | 3.1 | 6,136 |
| second-wave | low, then upgrade | 0.828 | 0.929 | 46.8 | 12,994 |
| | as requested | 0.832 | 0.835 | 93.0 | 24,156 |

Admitting low costs up to 0.03 of goodput and gains about 0.1 of reach.

| Reserve factor | flash-sale goodput | reach | node-seconds | cold-burst goodput | node-seconds |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 1.008 | 0.983 | 2,840 | 1.041 | 1,956 |
| 1.25 (default) | 1.007 | 0.981 | 2,938 | 1.026 | 2,052 |
| 2 | 1.001 | 0.979 | 3,033 | 0.998 | 2,130 |
| 4 | 0.986 | 0.971 | 3,311 | 0.933 | 2,318 |

No row drops a session, because the central relays' own reserve absorbs one failed edge. Three simultaneous failures in a
full `cold-burst` drop sessions at 0.5 and none at 4 (`TestReserveTradesReachForFailover`). The model cannot show the late
segments that a small reserve causes through longer redirect chains.

## Tuning, and wrong guesses (model results)

The model and the planner changed between these experiments, so compare figures only within one item.

- **First guess:** continue a burst for 8 s, keep 1.5 boots per missing instance, drain after 15 s. It reached goodput 1.009 on
  `flash-sale` for 3,152 node-seconds, 97% of the limit. Alone, a 4 s horizon gave 0.997 for 2,876, and 1.25 boots gave 0.995 for
  3,052. Extra boots help because the fastest of many arrive sooner. We took 5 s and 1.2.
- **The forecast fought the calendar.** Near the end of an announced ramp it ordered 19 more instances beside 13 running:
  3,776 node-seconds against a limit of 3,570. Suspending it while an open sale fills as announced, and ordering no margin after
  the opening, gave 3,333 (with the demand margins narrowed from 2% and 5% to 1% and 3% in the same step).
- **Scale-in delay.** On `second-wave`, 15, 20 and 30 s gave goodput 0.755, 0.827 and 0.863; from 20 to 30 s costs `flash-sale` 154
  node-seconds and `announced-sale` 138. This depends entirely on when the second wave comes: any delay loses to a wave just after it.
  We took 20 s, which leaves some slack under both cost limits.
- **A calendar margin of 1.25 looked sufficient and was not.** The model first handed off lowered viewers first; the relay does not.
  With that corrected, `announced-sale` was one instance short and its wait p99 was 3.2 s. At 1.3 it is 0, and 1.35 exceeds the
  cost limit on one of two seeds. The margin mostly pays for the sellers who go live with the sale.
- **A new instance looked like falling demand.** The forecast sums per-relay changes, so that relays that start or stop reporting
  are no trend. It skipped a relay's first report, so load that had already moved there counted as a loss, and a slow ramp
  lost its instances. A unit test found it. Ordered instances now start from 0.
- **Ordinary handoffs look like bursts,** since two relays report one client. A 5% threshold hardly helped `seller-surge` (36 launches
  before, 34 after, for 2 to 3 instances used), so that was not the main cause there: its uneven ramp and the loss of a central relay
  each order a batch that is cancelled within 10 s. That costs little by the second, but more where a cloud bills a minimum per launch.

## Safety

Termination depends only on irreversible facts (sealed, barred, dead), so it needs no lease or clock. `TestRandomFaults` lets
deposed planners wake with old snapshots and commit everything, loses requests and responses, and checks at every termination
that the instance cannot have clients, and at the end that nothing leaked.
