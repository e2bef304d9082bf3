# The player's replay lost pictures, or froze, where the encoder had reconnected

**Found by** a model testing the browser player, and a model testing HLS and replay.

**How it showed.** With B-frames it decoded 146 of 266 frames. Without them it froze for good at 9 of 14 s.

**Cause.** `timestampOffset` changed without a reset of the parser, so the browser noticed the jump only after the keyframe. The second tester blamed a hole of 37 ms.

**Fix.** `abort()` precedes each change of the offset. If the picture freezes past a hole, the player seeks to its own position. The two changes were tested only together.

**Cost.** None measured.

**Tests.** `player/replay-loses-pictures-after-reconnect.mjs` and `hls/replay-freezes-at-reconnect.py`. They need a browser, so there is no unit test.
