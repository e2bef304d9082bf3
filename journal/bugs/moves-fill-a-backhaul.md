# The viewers of a cut edge filled another region's backhaul (open)

**Found by:** the simulator, with seed 420 on d20cf33b.

**How it showed:** An edge lost its upstreams for 3 s. Three seconds after the cut's end, 7 viewers of an edge in the other region each missed a segment.

**Cause:** That region's backhaul was 79% used. The streams that the moved viewers added took 18% of it and their catch-up 9%, so it was full for 7 s, and the edge's delay grew to 1.2 s.
An edge accepts a move by its own link, and learns of a full backhaul only from the delay, which grew after the viewers had moved. It queued nobody.

**Fix:** None was tried. A relay does not know its backhaul's rate, and earlier limits on moves failed; see `seed-820-recovery-budget.md`.

**Tests:** `TestKnownIssues`, "viewers move behind a backhaul that is 80% used". Of seeds 0 to 7, four miss segments, 5 to 232 each.
