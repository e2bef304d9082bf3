# Thumbnails

**Problem.** A feed of 4,000 shows needs a picture of each every 10 s. An ffmpeg process for each picture takes 0.46 s of CPU, so 184 cores. The target was 0.02 s.

## Where the frames come from

| Option | Verdict |
| --- | --- |
| A relay subscribes to the show | 4,000 shows at 2.5 Mbit/s are 10 Gbit/s, for one keyframe in five |
| The hall decodes | Halls acknowledge segments, and must keep their CPU |
| **The hall cuts the keyframe out of its log, and one relay decodes it** | 55 kB a picture. It uses the replay path, which already has the budgets, the cache and the check for deletions |

A preview is that keyframe in an MP4 file, so it needs no ffmpeg at all.

## The decoder

No Go library decodes H.264 with CABAC, and cgo would end the static binary. ffmpeg therefore runs as a long-lived process that reads keyframes of many streams from one pipe.
`BenchmarkThumbnail`, 720x1280 to 640 pixels, a keyframe of 53 kB, CPU time of both processes on a busy machine:

| Step | ms a picture | Kept |
| --- | --- | --- |
| Raw frames through the pipe, and Go's JPEG encoder | 26.4 | |
| `-reinit_filter 0`, so a change of stream does not rebuild the filters | 21.0 | Yes |
| The BT.709 conversion after the scaling instead of before | 19.2 | Until the next step |
| malloc thresholds; a larger pipe; `skip_loop_filter` | No gain | No |
| ffmpeg encodes the JPEG, with a process for each output shape | 16.6, 16.1, 16.9 against 26.1, 25.7, 25.3, alternately, on a busier machine | Yes |

**A wrong guess.** The unit benchmark's 19.2 ms was taken as enough. With 200 real streams (`make bench-feed`) that design **failed**: 29.6, 30.8 and 22.3 ms, and 61 ms for a large picture, 40 ms of it in the relay.
Go's encoder was kept at first because one process could then serve every shape. With ffmpeg's encoder the same benchmark gave 20.2, 20.2, 19.1, 15.6 and 15.9 ms, and the files shrank from 33 to 24 kB.

What remains is mostly CABAC, at about 0.1 ms for each kB of the keyframe. A 1080p keyframe of 147 kB takes 33 ms, which no setting lowered. A show with a ladder avoids that, since the lowest rendition that is large enough is decoded.

**One decoder, many sellers.** ffmpeg conceals a damaged frame with the previous picture, which would be another seller's, and it keeps the previous stream's colour range.
A black frame that states its colours therefore precedes each stream's frames.

## Distant keyframes

OBS's default is a keyframe in 250 frames, and some encoders send fewer. The latest keyframe can then be older than the 10 s that a picture may be.
Serving it anyway would mislead a moderator, so beyond 5 s the frames since the keyframe are decoded too.
That is the worst gap. With 30 streams, decoding up to the latest segment took 504 ms a picture at a keyframe in 420 frames, and 147, 248 and 111 ms at 250.
Stopping at the first frame that is recent enough, 4 s before the latest segment, gave 125, 69 and 110 ms at 250, and a p99 of 0.4 s instead of 0.7 to 1.3 s. That is one run of three rounds each, and the rounds differ in their phase.
Its price is that a picture in constant demand is replaced more often. Accepting a keyframe of 9 s would make OBS's default cheap, and leave no time for a cache or for the delivery within the 10 s.

## Found by testing

The recorded thumbnail of `latest` was cached like a fixed selection: 5 s at the relay and 60 s at a CDN, while `latest` had moved to the next broadcast. It is now `no-store`, and kept for 0.5 s.

On two cores that two browsers filled, ffmpeg at niceness 19 did not start within its 5 s, and a test got no thumbnail for 45 s. That is the intended priority, so the test with the most players now runs alone.
It also showed that a slow decoder could deliver a picture of over 10 s, which is now refused.

Through a rolling upgrade from 0001eadc, a frozen hall, and killed and frozen decoders, every request got its picture once one central relay was upgraded. A relay that is upgraded **before** the replicas, against the changelog's order,
makes no thumbnails until it restarts, since the old directory drops its `ffmpeg` field.

## The list

A list of 4,000 shows took 55 ms at the median, and failed its 100 ms in both runs, with 115 and 101 ms. Half of that came after the first byte. Each entry named its holders, which no feed needs, so `holders=false` leaves them out.
