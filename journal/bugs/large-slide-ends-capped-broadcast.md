# A large slide ends a broadcast at its token's bitrate while the directory is down

**Found by:** a model testing [the fix of still pictures without the directory](slide-change-without-directory.md).

**How it showed:** With the directory paused, an RTMP slideshow at 73% of its token's bitrate, whose keyframe takes 2.1 s of that bitrate, was ended with an error that names
1,198 kbit/s against a limit of 531. At 2.05 s, or without still pictures, it passes. Before that fix the same input stalled for 15 s instead.

**Cause:** Not confirmed. `chargeChunk` in `internal/relay/encoder/burst.go` clears `RepeatedSizes` when the repeated keyframe alone exceeds a new burst, so the repeated bytes count as the encoder's.

**Fix:** None. There was no time for an attempt.

**Tests:** `ingest/slide-change-without-directory.py KEYFRAME_SECONDS=2.1` is an expected failure.

**Later:** The suspected cause was right. The encoder's own keyframe fits because its chunk of 200 ms earns 0.2 s of the bitrate, and a repeat is in a chunk
of 100 ms or less. A picture above one burst is no longer repeated: the last picture lasts longer and keeps its references, and the broadcast
[borrows a higher bitrate](rtmp-still-picture.md) if it may. With a capped token, browsers stall during such a still picture.
The case still failed: its encoder sends a slide of 1.7 s and, 0.17 s later, a keyframe of 2.1 s, which the dropped pictures had hidden. A capped encoder
may now be two bursts ahead, in a further epoch. `TestKeyframeAboveOneBurstDoesNotEndACappedBroadcast`, `TestCappedEncoderMayUseASecondBurstAndNoThird`.
