# On a nearly full link, a parent's failover caused further ones (partly fixed)

**Found by:** the simulator.

**How it showed:** A parent paused for 3 s while the site's links were 90% used. In 21 of 32 seeds viewers missed segments, 1,004 in all, and 7 sessions were dropped.

**Cause:** The failover's catch-up filled the site's egress, so the second parent lagged by 550 ms too. Edges left it for the third or for the halls. Each move
fetched segments twice, up to a quarter of the link's rate, and the link stayed full for over 7 s.

**Fix:** While a parent is silent, and for 2.5 s more, an edge leaves another source only at a lag of 1.1 s, as it does while most sources show a queue.
12 of the 32 seeds still miss segments, 396 in all, and none drops a session; see `single-faults-cost-segments.md`.

| Wider rules | Failing seeds, of 24 | Misses |
| --- | --- | --- |
| None | 16 | 671 |
| 1.1 s, for 8 s | 7 | 284 |
| 1.5 s, for 8 s | 6 | 309 |
| Any lag until 1.5 s of silence, for 3 s | 5 | 278 |

**Cost:** If a second parent pauses or slows in that time, its streams move 550 ms later.

**Tests:** `TestCatchUpOfAFailoverCausesNoFurtherMove` fails without the fix. `TestKnownIssues` shows the rest.
