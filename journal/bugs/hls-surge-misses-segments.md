# HLS players that filled a relay at once missed segments

**Found by:** the simulator.

**How it showed:** 2,500 players joined 30 edges in 0.5 s, with no fault. Two seeds had 9,474 and 10,838 misses, and over 200 dropped sessions each.
The first case, with six edges, had stopped failing when [joins kept their reservations](hls-join-burst-takes-reserve.md): its reserve of a fifth of each link hid the cause.

**Cause:** A player first downloads three old segments, and only one a second is reserved. On a link that is 93% reserved, that backlog of 3 s drains in a minute.
An edge that lacked the stream also answered as soon as it had the three oldest of its upstream's cached segments, so its players downloaded five or six.

**Fix:** The admitting relay schedules each start so that the unsent backlog stays below 0.5 s of its link; the reservations of the players that wait carry it. A parent counts the caches of new subscribers too.
The ticket is dated at the start, so the holder of the playlists needs no message from a cloud relay. The holder answers the first playlist then, and not before its store has the newest segment.

| Attempt, with 60 edges of 40 Mbit/s and parents of 250 | Misses in four seeds |
| --- | --- |
| The schedule alone | 2,671 to 3,882 |
| Also waiting for the newest segment | 186 to 508 |
| Also keeping the starts' spacing after that wait, and counting subscribers | 19 to 130 |

Queueing the excess was rejected, since a stock player does not retry. So was holding `index.m3u8`, whose silence makes a player try another relay.

**Cost:** In such a burst the last players start 6 s later. With real processes, 900 players joined 24 edges in 0.5 s: 732 were admitted before and after, misses fell from 63 to 0,
and the 99th percentile of the time to the first playlist or refusal rose from 0.4 to 5.2 s (one run each). A holder of 547cd82 accepts the tickets, and does not wait.

**Still open:** The table's last row. Those parents need over 1.5 s for the caches, which go ahead of their own viewers; with parents of 1,000 Mbit/s nobody missed a segment.
Players of a stream with keyframes over 7 s apart, and joins that get no reservation during a flood, do not wait.

**Tests:** `TestHLSPlayersThatFillTheRelaysAtOnceMissNothing`, `TestFirstPlaylistWaitsForTheDateOfItsTicket` and `TestCloudRelayHoldsReservationsUntilTheirStarts`. `TestKnownIssues` shows the open case.
