# Cuts, tracks and timelines

## The problem

The first packager was tested with 30 frames/s, 48 kHz and tracks that start together. With ffmpeg's documented command, 17 of 17
segments started with a keyframe; at 44.1 kHz it was 0 of 17, and at 60 frames/s 0 of 16. Audio priming put the keyframes 21 to 23 ms
after the whole seconds, the cut at 990 ms came one frame before each, and a keyframe in a segment's first 500 ms was ignored. So the
phase, once lost, was lost for good. Lowered viewers were never upgraded, and the web player never trimmed its buffer.

Only the options with figures were built. The others were rejected by reasoning.

## The cut

| Option | Why not |
| --- | --- |
| Cut at every keyframe | Gives segments of one frame. hls.js looks up segments with a tolerance of 250 ms, and we expect it to skip such ones (not measured) |
| Look ahead before cutting | Adds the look-ahead to the latency of every segment |
| A new chunk flag, "do not cut yet" | Halls of different versions would cut different bytes |
| **Predict the next keyframe in the packager, and cut with the existing flags** | Chosen |

The rule on the wire still depends on one chunk. To wait past 990 ms, the packager ends a chunk just before that offset, and the next
at the keyframe. The prediction is the longest of the last 8 intervals, because scene cuts only shorten them. A keyframe due 1.15 to
1.5 s ahead splits the time in two halves. The limit of 1.15 s keeps the waiting chunk near 200 ms; its price is one segment
without a keyframe after a scene cut 0.15 to 0.3 s into a segment.

The gateway counted a chunk with flag 4 as 250 ms. With routine use of the flag, that would have put a real-time encoder 6 s
"ahead" within minutes. It now counts the segment as at least 250 ms.

A wrong guess: that cutting between frames was harmless. With a variable frame rate it can leave a segment without a picture, so
a segment now ends between frames only if the next frame is more than 1.4 s from its start.

## A constant set of tracks

A reconnection may reach another relay, which does not know what the last connection had. Asking the origin would cover audio that
disappears, but not audio that appears. So every rendition always has both tracks. Silence costs about 6 kbit/s with its sample
table, and black video about 7 kbit/s (both computed). The price: an audio-only broadcast has a black picture, and phones may pause it in the background.

Measured in Chromium with hls.js and the native player, at 30 frames/s:

| Input | Result |
| --- | --- |
| Audio stops for 7 s, or video starts 5.4 s late | No second without pictures in either player |
| Audio starts 5.4 s late in an unannounced format; new epoch at its first frame | The native player showed nothing for 3 s: an initialization segment makes the browser wait for a keyframe |
| The same, with the epoch at the next keyframe | 30 pictures in every second. The first 0.6 s of audio are lost |
| Video stops, with no filling | The native player stopped for good 5 s later, audio included |
| The same, black after 12 s | Audio plays again after a stall of about 5 s |

Black cannot start sooner, because a screen capture that is still for some seconds continues with a P picture, which black would
leave without its reference. A generated picture that repeats the last one would avoid the stall. It needs picture order counts that
the encoder has not left free, and was not built.

## Timelines

Timestamps alone cannot tell a paused audio clock from delayed audio, or a jump of 500 ms from lost frames. The order of arrival can:
only a fault of a clock changes the skew between the tracks for good. The monitor compares the minimum skew of windows of 0.8 s.

Three first designs were wrong; the property tests found two:

- **Correcting only after a visible irregularity.** At 15 frames/s a pause of 111 ms was not visible, and stayed. Any step between
  two stable windows is now corrected. An alternating encoder delay would then push the timeline forward each time, so a correction is taken back first.
- **A fixed tolerance.** With correct timestamps, and tracks sent in batches of 296 and 196 ms, the beat between them was
  "corrected" into an error of 92 ms. The tolerance now grows with the batches' length, and so does the wait for audio.
- **Trusting the order within an MP4.** This one was seen by reasoning: the reader sorts a fragment by time, so the order says nothing.
  The monitor ignores sources that state durations.

Audio stamped at read time lost half its frames, because each frame over 50 ms behind the sample count was dropped. A frame is
now dropped only if every timestamp of 1.5 s is behind.

## Access units

Slices are appended to the queued picture, which waits for the next picture's timestamp anyway, so assembly adds no delay. A picture
starts where the slice header's fields differ (H.264, 7.4.1.2.4). The usual test, `first_mb_in_slice` equal to 0, fails for arbitrary slice order.

## Replay

One MP4 can change its picture size in band, but not its audio format. Several sample descriptions would be the standard's answer;
we did not test how players take them in fragments, and write another file instead.
