# SRT ingest

An RTMP seller on a path with 100 ms and 2% loss is frozen most of the time, because TCP lowers its rate at every loss. SRT resends
without doing so. It is one more `media.Source`, so admission, epochs and storage are those of RTMP.

## The transport stream

| Option | Finding |
| --- | --- |
| mediacommon's reader, or astits alone | Both assemble PES packets with astits, which copies all of one again for each of its 188-byte packets. That is quadratic: by calculation, about 110 MB for a keyframe of 200 kB. Neither says that a picture was lost |
| astits for the tables, own code for PES packets | Chosen. One pass, a limit on a picture's size, and a loss drops pictures until the next keyframe |

A PES packet of video need not state its length, so a picture ends at the next timestamp. That costs one frame interval. A packet with
stuffing usually ends a picture too, but a muxer may stuff anywhere, and a wrong guess would corrupt the picture.

## The end of a stream

I assumed that gosrt delivers what it holds when the caller closes. It discards it, which lost the last 400 ms of every show. Its logger is
called just before that, on the connection's own goroutine, so `shutdownHook` blocks there until the source has the rest. The SRT cases of
`TestInputs` compare every frame, and so fail if a later gosrt renames that log topic.

ffmpeg also exits with packets unsent (2 to 9 audio frames of an 8 s input), unless its URL has `linger`.

## Measurements

ffmpeg sent 300 s at 2.5 Mbit/s, with a keyframe every 2 s, through a UDP proxy that delays each direction by 50 ms and drops 2% of it.
The latency was the default of 400 ms. A viewer of parts was on an edge, and the stored frames were compared with the input.

| Run | Datagrams dropped | Frames missing, of 9,000 pictures and 14,063 audio frames | The viewer's longest wait for a part |
| --- | --- | --- | --- |
| 1 | 2,234 | 0 | 0.30 s |
| 2 | 2,246 | 0 | 0.37 s |

Two earlier runs were void: the script's comparison did not finish.

`TestLossyUplink` has since repeated this with a viewer in Chromium, and [the WHIP entry](whip.md) has sellers per core.
