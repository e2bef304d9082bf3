# An edge on a small link kept changing its source

**How it showed:** `hls/replay-saturates-ingress.py` failed in about one run of 15, in release 0001eadc too: the live viewer got 25 segments of 30. Replay kept to its share of the link.

**Cause,** from a log of every route's changes: a live segment takes 0.42 s of the 10 Mbit/s link, and the parent's heartbeat waits behind it. With a replay's payload or a catch-up on the link too,
the heartbeat was over 550 ms late. The edge moved to another parent and fetched the segments again, which made that parent late. It changed its parent up to 14 times in a minute.
The replay was only one trigger: the first HLS viewer's cached segments began the same cycle.

| Tried, on a link of 8.5 Mbit/s | Runs that passed | Segments of 30 |
| --- | --- | --- |
| Nothing | 1 of 2 | 25, 30 |
| Wait 1.1 s while other sources show a queue | 2 of 3 | 27, 29, 30; still 9 to 12 subscriptions. Most moves came at 1.1 s, or while no other source showed a queue |
| Allow twice the time that one segment takes of the relay's link (`upstream/transfer.go`) | 4 of 4 | 30 each |

**Cost:** such an edge leaves a parent that has really failed up to 1 s later. No link of the scenarios is that small.

**Tests:** `TestSmallLinkKeepsAParentWhoseHeartbeatWaitsBehindASegment`, and the unchanged script.
