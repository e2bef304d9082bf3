# A cut's backlog is paced, not dropped

## The problem

After a cut of the site's link of 1 s, `site-uplink` allows a viewer two missed segments. A few streams lost three, 26 to 107 misses a run.
[Earlier attempts](shared-links.md) all dropped the backlog sooner or more evenly.

That was the wrong guess. TCP returns 1.4 s after such a cut, and a segment may be 3 s late, so nothing need be dropped in the tree. The backlog did harm only
because it filled the shared queue. Pacing prevents that, but it lasted 4 s, and the trim then removed what was left.

## Steps

Every place that drops a segment logged it, and each excess miss was traced to those records. Each row is one run with real processes, on 8 cores of a machine whose other cores were busy.

| Change, added to the previous ones | Cuts | Excess misses | Their cause |
| --- | --- | --- | --- |
| Pace until the backlog has cleared, and trim only above 1.5 s. Order by audience and capture, as in d7d7276. No straggler rule | 3 of 1 s, 1 of 3 s | 36 | In all ten that were traced, the broadcaster skipped a segment, since its confirmations were late |
| A broadcaster skips nothing for 2.5 s after a silence | `site-uplink` | 5 | The gateway forwarded one segment late and skipped the next two; a trim took a segment that was 69 ms old |
| A late segment counts toward the gateway's two. A trim takes one late segment, from a stream that has lost none | 4 of 1 s | 8 | A chunk's age lacked its 1.7 s in a stalled socket, so the tree sent it last. A publisher's backoff reached 3.4 s |
| The age includes that stall. Publishers limit the backoff to 1 s, as links do | 4 of 1 s | 3 | A link closed 2.4 s after the cut began, since its last renewal was 0.7 s older than that. One trim came 4.7 s after the stream's loss |
| A source waits 4 s for a renewal. A paced trim spares a stream for 8 s | `site-uplink` | 0 | |

In the last run, 17 trims and one expiry followed the cut of 1 s. The price is delay: the long tail is up to 1.5 s late for about 8 s.

Deleted: the drain meter, the standing backlog, the lead per doubling, the protection of a stream that has lost two segments, and the straggler rule.

## What that broke in the seeds

8 of the 48 seeds with shared links from 200 to 967 then failed.

| Cause | Change |
| --- | --- |
| Catch-up was limited only after a cut or in a shortage, so that parents that are late by chance cost no cursor. A throttle's first seconds then exceeded the budget | Congestion of 2.5 s limits it too |
| A paced source reports its lag, so streams moved away from it | A source that delivers is not left for 12 s after a cut |
| On a link that is 90% used, the paced backlog does not clear | A link that is not waiting for its pacer is trimmed after 3 s |

A review then found that only the first flow's frames expired. With an order by audience, a flow that got no capacity held 119 s of media. Every flow now expires after each write.

Five of the eight passed with the first two changes. Seeds 580 and 852, whose links are nearly full, still miss segments over 10 s after a cut.
