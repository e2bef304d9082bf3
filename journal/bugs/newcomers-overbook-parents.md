# Newcomers overbooked the parents, and took their failover reserve

**Found by:** a model testing the core.

**How it showed:** 220 newcomers requested a rendition that no edge pulled yet, and 158 to 188 of 220 earlier viewers missed segments. In another case newcomers' streams filled three parents, and a kill or a drain of one stopped 63 to 82 viewers.

**Cause:** An edge admitted by its own link alone. A parent checked an added rendition only if it exceeded 5% of its link. It admitted subscriptions up to 90%, and one that it refused returned as a resume once a direct pull had given it a viewer.

**Fix:** A parent reports that it is full at 76% of its link, times (n − 1) / n. From six central relays on it keeps less back. Edges then add none of its streams or renditions for newcomers, upgrades or moves for balance, until a random 0 to 4 s after the last report. [Three regressions](full-parents-queue-too-many.md) led to exceptions.

| Attempt | Result |
| --- | --- |
| Refusing at the parent | Not built: it would end a subscription that has admitted viewers, or cause a second pull from the halls |
| The sellers' limit, 63% with three parents | They reached 73 to 89% before the edges had heard. Both cases failed |
| 57%, including the growth of half a second | 65%. The first case passed, and the kill cost a segment in one of two runs |
| 51% | The first case failed in one of two further runs, at 86%. By reading, all queues retried when the report ended, a late parent did not count as full, and an edge asked about its preferred parent instead of the one in use. `many-edges-quarter` queued up to 140 after its sale, at one parent of eight |
| Those corrected | The first case passed 3 of 3, at 56 to 60% |
| Eight parents at 66%, 72% and 76% | A kill cost segments in 0, 0 and 1 of 12 simulated runs. After its sale `many-edges-quarter` queued up to 100, 30 and 10. 72% was kept |
| A limit on each edge's additions per second, against bursts | Not built. It must let every edge add one stream, which can already exceed a parent's reserve, and it would delay sales at idle clusters of many edges. An exact limit needs the parent's answer before the viewer's admission |

**Cost:** A cluster whose parents are its limit admits fewer streams at each edge. Edges of 547cd82 ignore the report.

**Still open:** The report takes about half a second, so demand that arrives at once can exceed the limit. With `ARRIVAL=burst`, 148 of 220 earlier viewers missed segments. An HLS player's own change of variant is not limited.

**Tests:** `TestOnlyAdmittedViewersAddRenditionsAtAFullParent`, `TestNewcomersLeaveTheParentsAReserve`, `TestUpgradeAddsNoRenditionAtAFullParent`, `upstream/full_test.go`, and `added-renditions-overbook-parents.py` and `subscriptions-take-parent-reserve.py` in `test/faults/history`.
