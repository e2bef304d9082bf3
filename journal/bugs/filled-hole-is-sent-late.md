# On a full edge, a segment that filled a hole reached the last viewers late

**Found by:** the simulator.

**How it showed:** Both halls restarted 0.3 s apart, so one segment was resent and arrived after its successor. Edges at 76% of their links took 1.5 s to write it,
where a pass takes 0.7 s. Viewers missed it in 10 of 40 seeds.

**Cause:** A viewer that waits for a hole polls by a timer, which put it in the catch-up queue. When the hole was filled, that queue and the group's pass went around
the viewers in the same order, so each got two segments before the next got one. The edges' CPU quota, which was suspected, had no part in the trace.

**Fix:** The timer leaves a viewer to a pass that is under way. This applies to any hole, such as one that a parent's failover fills.

**Cost:** None measured.

**Tests:** `TestSegmentThatFillsAHoleIsSentBeforeItsSuccessor` fails without the fix. 2 of the 40 seeds still miss segments; see `single-faults-cost-segments.md`.
