# Replay omitted what only the unreachable hall had

**Found by** a model testing HLS and replay.

**How it showed.** Hall a was paused for the last 14 s of a show, and hall b was then killed. `vokalo replay` exited with 0 and saved 180 of 600 frames.

**Cause.** A hall that has once caught up holds every acknowledged segment, and replay took that for every stored one.

**Fix.** A hall notes that it may have missed traffic while its peer was alive: a pause, a full disk, or over 15 s out of sync. Until it is in sync again, its listings need the peer's too. Clearing `hasCaughtUp` at every loss of the peer would have ended replay whenever one hall is down. Counting a failed link to a gateway was rejected too, since a gateway can fail together with its hall. So a partition that begins less than about 11 s before the peer is lost is not noticed.

**Cost.** After such a double fault, or while one hall and the directory are both down, files, playlists and listings of that shard get 503.

**Tests.** `TestHallThatMissedTrafficNeedsItsPeer` failed on the earlier code and passes; `TestHallKnowsWhenItsLostPeerMayHoldMore`; `hls/replay-omits-other-hall.py`.
