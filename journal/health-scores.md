# Health scores

## The problem

At full size, 5 to 13 of 100 edge hosts lost over a quarter of their CPU in every 10 s. A relay remembered a fault for 2.5 s (`timing.SteadyTime`), and only for moves.
So a stalled relay lost its viewers, looked empty, was refilled from the queue, and stalled again: one edge's viewers went 3,367, 71, 2,177, 765, 2,828, 471, 2,400 within 95 s.
`scenarios/slow-machines.yaml` has the same faults on one machine. Release 0001eadc missed 1,480 segments in it (seed 504, 8 cores).

## The design

One score for each relay, as in Envoy's outlier detection: a level that rises with each fault, a penalty that doubles with the level, and a slow start. [`docs/health.md`](../docs/health.md) has the rules.

| Choice | Why | What was not taken |
| --- | --- | --- |
| The relay keeps its own score | It works while the directory is down, and it acts in the tick after a pause, before the queue's retries have refilled the relay | A score at the leader is lost with each election, and arrives a second late |
| A first penalty of 10 s | Overload must end by itself within 10 s | |
| A fall of the CPU supply counts, against the need of the last minute | An emptied relay feels no shortage, so it would never see a relapse | "Starved while late" also holds for every relay that a crowd fills to its quota |
| A pause counts from 750 ms, and not on a relay without clients | Clients fail over from about then. Processes that start together on a busy host are often later than the 400 ms that make a relay unsteady | |
| Failovers need the relay's own departures too | A ticket names its relay by 12 bits, so 18% of 800 relays share a name with another | |
| A refusal of one subscription (`route.avoidUntil`) stays outside the score | It concerns one stream, and comes from a parent that is full or fenced, not faulty | |
