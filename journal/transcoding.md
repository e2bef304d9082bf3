# Transcoding

## Problem

A one-rendition stream cannot admit its crowd low. A chunk of the ingest protocol has a part for every rendition, so the obvious design, which sends a chunk when
ffmpeg has encoded it, makes the source as late as the transcoder, and loses it with the transcoder.

## Design

| Option for a transcoder that is late or dead | Result |
| --- | --- |
| Hold the chunk | A replacement needs about half a second; the limit for the source is 150 ms. |
| Change to a ladder without the renditions | Their viewers need the source's bitrate, which full edges lack. |
| Publish the renditions as a second stream | Every cache, cursor and playlist would need to join two streams. |
| Send the chunk with the source and audio, and the late pictures in a later chunk (chosen) | Nothing downstream changes, since pictures have their own timestamps. The ingest burst allowance of 2 s covers the catch-up. |

Only the last was built. Its cost is that late pictures ahead of a keyframe take the keyframe flag from that segment, in the source too.

ffmpeg gets pictures one by one, not by chunk. With B-frames, a chunk's last pictures leave the decoder only after the next chunk's first, which by chunk would add 200 ms.
For the same reason a transcoded input is read at once, not once per chunk. FLV carries both directions: an MP4 fragment or an Annex B picture is known to be complete only at the next.
The n-th picture in presentation order takes the source's n-th decode time, so chunks and keyframes align by construction, also at a variable frame rate.

An edge listed its streams in every fourth heartbeat, 4 s apart, which alone would have used most of the 5 s. It now does so at once when its viewers rise by a quarter.

## CPU

10 s of noisy 720x1280 at 30 frames/s and 2.5 Mbit/s, ffmpeg 5.1, preset veryfast, on four shared AMD EPYC hardware threads; one run each.

| Work | Cores, one encoder thread | Two threads | Wall time, one and two |
| --- | --- | --- | --- |
| Decode | 0.11 | | 1.1 s |
| With 360p | 0.23 | 0.27 | 2.6 s, 3.5 s |
| With 360p and 540p | 0.44 | 0.51 | 4.7 s, 5.0 s |

I expected sliced threads to shorten the delay. They did not, and on a machine with a load average near 100 the last row took 2.1 cores. Only 720p gets two now, unmeasured.
The estimate, 0.03 cores plus 0.005 for each decoded and 0.014 for each encoded million pixels per second, gives 0.27 and 0.48.

## What went wrong

- The CPU budget was half of the relay's core limit, which is GOMAXPROCS. A relay with a small link sets that to 1 on any machine, so nothing fitted. Children now have their own limit.
- The ladder went on air only at a keyframe chunk that was complete in time. Beside a browser on four cores that never happened. The keyframe alone is enough.
- Late pictures were dropped at the second keyframe in a row that they preceded. One run on busy cores lost 2 pictures of 631, probably so, and a replacement for a hung process can need two
  keyframes of 1 s. The limit is now 3 s.
- A reconnection opened with the ladder, which full origins would queue although the source had its reservation. It now falls back to the source.

## Results

`make bench-ladder`; the method and the current figures are in docs/guides/transcoding.md. A first run, whose capacity probe was too short (137 viewers, so a crowd of 195), had a reach of 0.792
without the ladder and 1.000 with it, on air after 2.9 s. With two encoder threads, its parts were 77 ms behind at the median and at most 159 ms with a stopped transcoder, against 19 and 70 ms without a ladder.
