# Video that stops while audio continues

## Problem

Browsers do not play audio without video. The packager waited 2 s for a picture, then sent audio alone, and began black frames in a new epoch after 12 s.
Chromium played about 5 s and stalled.

## Options

Only the last was built; the others were ruled out on paper.

| Option | Objection |
| --- | --- |
| Turn black after 1 s | A new epoch holds a whole segment and needs the directory, twice. The tiny rendition also releases the viewers' reservations. |
| Give the last picture a long duration | The decoder still holds reordered pictures, and the picture that returns overlaps it. |
| Repeat the keyframe at 10 frames/s | Many times the stream's bitrate. At 1 frame/s, the decoder's delay of a few frames is a few seconds. |
| Skipped pictures that are not references, so that the input's next P picture still decodes | There is no free picture order count between two real pictures, and order type 2 forbids two such pictures in a row. |
| The last keyframe every 2 s, and skipped reference pictures between (chosen) | The picture jumps back to the keyframe, and the pictures between the return and the next keyframe are lost. |

Starting from the IDR picture means that only its slice header and parameter sets are parsed, and that viewers can join during the stop.
An all-skip slice needs no general CABAC encoder: every decision is the most probable one, so the code is a run of zeros and nine final bits.

## Result

With video stopped for 7 s, the native player and hls.js in Chromium each played 15 s in 15.0 s with no stall. ffmpeg decodes the generated pictures,
CAVLC and CABAC, to the keyframe's hash.

A wrong guess: that a picture's composition offset is small. x264 with B-frames gives its first pictures after a gap the decode times of the last ones before it,
an offset of 7 s in the first test. Such pictures no longer set the repeats' presentation times, and are moved when they arrive after a stop.
