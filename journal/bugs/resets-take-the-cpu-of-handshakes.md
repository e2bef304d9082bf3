# Accepting and resetting joins took the CPU time of their handshakes (partly fixed)

**Found by:** runs of `starved`, whose seed 7341 had a join answer p99 of 3.36 s and 5,005 unanswered joins.

**How it showed:** In a copy at half the size, nearly all slow joins came during the floods, which hit all three entries of a region's viewers. An edge of 0.5 cores answered 185 of 1,500 connections a second.

**Cause:** It accepted every connection, held it for up to 2 s, and reset it. That left less CPU for handshakes, and a client had one chance in eight for each 2 s.

**Fix:** Once a join has been dropped, a TLS entry port accepts only as many as it serves, with a short backlog. The kernel ignores the other SYNs, which clients repeat each second.
The autoscaler counts three ignored SYNs as one closed connection.

| That copy, one run each | Joins over 3 s | Join answer p99 | Resets of viewers | Answers a second in a flood |
| --- | --- | --- | --- | --- |
| Before | 168 | 2.84 s | 1,470 | 160 to 212 |
| After | 101 | 1.28 s | 479 | 211 to 245 |

A first version began only at an expiry and changed nothing, since the queue overflowed first.

**Cost:** An ignored SYN is not counted in `unanswered_joins`, although its time is in `join_answer_p99_s`.

**Still open:** A hint needs a handshake, so a join beyond the handshake rate gets none. Its client retries by its own backoff.

**Tests:** `TestJoinsBeyondTheHandshakeRateAreLeftInTheKernel` fails without the fix. `TestJoinsAreInExcessFromADropUntilTheQueueStaysShort`. `TestJoinsBeyondTheHandshakeRateGetAHint` is skipped while the open case is there.
