# Unhealthy links at a round trip of 40 ms

**Problem.** With a round trip of 40 ms and 0.05% loss to the site, edges found a parent unhealthy several times a minute, and moved streams.

I expected heartbeats that were lost twice, or BBR's periodic probe of the round trip. The parents logged `TCP_INFO` at each heartbeat instead. Of nine events, seven began with
one retransmission, after which the pacing rate fell from 7 to 33 MB/s to 21 to 850 kB/s, and needed about a second to reach the streams' 2 MB/s again. The other two found it that low already.
The likely reason is that a link is idle between segments, so BBR keeps an old estimate until the small sample of a retransmission replaces it.

A link now restarts BBR when it holds bytes back below its subscriptions' rate, as the publisher does. It does not on a path that queues 70% of the time, where BBR is right.

| `phone-sellers` for 70 s without its fault, real processes, one run each | Times that an edge found a parent unhealthy |
| --- | --- |
| Before | 11 |
| With restarts | 0 |

CUBIC is no alternative: at that loss and round trip it carries about 16 Mbit/s.
