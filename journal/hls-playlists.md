# Moving stock players by their playlists

## The problem

[The first design](hls.md) moved a player by content steering or by a 404. Most players follow neither, so they were admitted
only at owned relays: 27 of 110 plain players stayed refused for over a minute beside three empty cloud relays. A drain stranded
Shaka with a 404. After a reconnection the numbers jumped and the playlist stood still, either of which ends playback in ExoPlayer.

## Who reserves, when the playlist and the segments are on different relays

| Option | Result |
| --- | --- |
| The holder asks the other relay over a link | Not built. It puts a second node on the join path, and needs a protocol for every later move |
| The holder picks a relay from load hints, which reserves at the first segment | Admits before anything is reserved. Used only for handoffs, where a refusal becomes a 307 for that segment |
| **The join is redirected as any other, and the relay that admits names an owned holder** | Chosen. Admission is unchanged, and the holder learns the relay from the URL |

No relay tells another anything. A holder sees a drain in the view. A relay that must shed a session redirects each of its
segments. The price is that a redundant holder does not know whether a session was upgraded. It assumes so after 20 s, and no session is
upgraded earlier, so a failover in the first seconds of a sale does not multiply the lowered viewers' cost.

A scenario with 1,160 HLS players over TLS, a killed edge and two drains had no violation. The cloud relay sealed after 13.8 s,
and the edge after 19.4 s.

## Sessions that never fetch

A shorter timeout alone fails at a higher rate: 1,000 joins a second for 4 s still fill a link of 2 Gbit/s. So unused reservations are
also bounded, at 15% of the link. A real player that loses one reserves again as a resume, so the bound applies
[only during a flood](bugs/hls-join-burst-takes-reserve.md).

## Numbers

Relays must agree without history, and no relay may jump. The first number of a connection counted half seconds, so that it could
never fall; that made it jump by the length of the previous connection. It now counts seconds, and filler takes one number a second,
so the gap is normally exactly filled. Where it is not, a relay keeps its own offset. Segments are named by sequence, so that only
the playlist depends on the offset. A relay without history can now see numbers fall, if segments averaged under a second.

| Filler | Result |
| --- | --- |
| `EXT-X-GAP` | Moves hls.js off a healthy relay. Used only for formats that are not video |
| A slate with its own initialization segment | Not built: two more discontinuities, which VLC and GStreamer mishandle |
| **The last keyframe and silence, on the same timeline** | Chosen. Any relay builds it from its name |

Filler first began after 3.2 s, to stay within ExoPlayer's 3.5. That could replace a segment that was still on time, and a recorder
that polled for 4 s after a clean stop counted 301 pictures of 300. It now begins after 4.5 s, and until then the playlist drops its
oldest entry, which `HlsMediaPlaylist.isNewerThan` counts as progress. Filler that only takes up numbers before a new
timeline lasts 0.3 s, since players stay behind by whatever is inserted.

## What the players did

Each of these passed the unit tests and a reference parser.

| Player | Fault | Fix |
| --- | --- | --- |
| ffmpeg 5.1 | Reconnected for every request: it fetches the initialization segment each time, and that was at the holder | Listed beside the segments, for ffmpeg only |
| VLC 3 | "no moov before mdat" at a discontinuity | The next segment includes the `moov` |
| GStreamer 1.22 | Showed the new connection's first frame 41 s late, the length of the old timeline | Timestamps shifted to continue |
| Chromium's own | One of three joins failed after the 9 s wait: the first keyframe interval is not predicted, so a keyframe was inside a segment | It waits up to 18 s |
| hls.js, with parts | "media sequence mismatch" after filler: it takes the last segment for a hint if the playlist ends with a URI | A preload hint always follows |

A wrong guess: VLC first seemed to stop after 2 s. The test had misread its raw output.

A timeline from the wall clock at the packager would remove the restart for every player. It was not tried, because it changes stored payloads.

## Handshakes in `real-crowd`

On seven 8-core machines the scenario kept every promise, with goodput 0.915 and reach 0.910, and missed `join_answer_p99_s` (19.6 s).
The run was void, since the generator stalled for 0.6 s. The three edges of the busiest region get 260 joins a second each. An RSA-2048
signature took 1.85 ms there, 40% of a profile of the ramp, and all four kinds of player were equally late.

HLS added 928 resumed handshakes for 597 sessions, because steering and the first playlist each opened a connection to the resume port.
Steering now uses the join's connection, and an HTTP/2 player uses it for everything. Keeping HTTP/1.1 playlists there too would
save the rest, about 8% of the cost of joins by estimate, but a player's second connection would then wait behind the crowd.

## `net/http` or the worker

The worker stays for HTTP/1.1: a prototype on `net/http` took 137 µs per viewer-second where nginx took 107, and the target is to be 1.5 times
cheaper than nginx. Both transports call one core that never blocks. HTTP/2 goes through `net/http`, and its cost was not measured.
A taken-over connection returns to `net/http` for any other request. The redirect that it used to send looped behind nginx, whose
next connection was another taken-over one.

`make bench-hls` on an idle 8-core virtual machine, in µs per viewer-second, three runs each:

| Server | Plain | TLS |
| --- | --- | --- |
| This design | 74.6, 70.5, 73.6 | 158.6, 156.0, 179.1 |
| nginx beside it | 88.9, 77.5, 88.4 | 264.9, 261.1, 252.3 |
| The first release | 73.9, 77.5, 69.1 | Not run |
| nginx beside that | 92.3, 98.7, 86.8 | |

The ratio is 1.65 with TLS, and 1.20 without, which misses the target. The first release has 1.25 on that machine, though it had 1.5 on another.
System calls are 76% of the plain profile: the segment's `splice` 39%, the playlist's `sendmsg` 21%, and reading requests 8%. Deciding the
answers is under 8%, so only fewer requests or fewer system calls can close the gap.

## The draft's MUSTs

| Fault | Options | Chosen |
| --- | --- | --- |
| Parts of 200 ms under a target of 250, and of up to 500 ms at low frame rates | Cutting chunks differently cannot work: a chunk that passes 990 ms ends its segment, so the last one lasts up to 410 ms, and other broadcasters choose their own | The relay joins and splits chunks, under a target of 210 ms. At 24 to 60 frames/s each chunk is still one part, and is not copied |
| A blocked reload returned the unchanged playlist | 503 after three target durations ends hls.js while the seller reconnects | It waits for filler, at most 4.75 s. Simulated players take 1.5 s of silence for a failure, then failed over in every stall, and were dropped by a relay that had started after it. Streams that are not video therefore get a 307 to the same URL |
| A relay with history added 1 at a reconnection, where a new relay took the epoch | Numbers in steps of 8 would need repeated tags every time | The tag is repeated only if epochs were skipped. gohlslib's parser counts such tags as one |
| Filler during an encoder's pause forced a discontinuity that a new relay never learns of | A new epoch needs the directory and a valid token. A counter of pauses can overtake the next connection's number | The payload states the paused seconds, and HLS shifts by them. The pause is then a hole like any other |

Chromium's own player stopped after an encoder's reconnection in 1 of 12 runs on the previous release, and in 2 of 16 here. Its requests showed two habits: it
downloads the last segment again at each unchanged reload, and takes only the last three of a playlist. Limiting each answer to three new segments
left 1 of 8. Also holding a reload until there is a new one left 0 of 24. The counts are small.

## Two faults from the simulator

A payload that is not fMP4 is numbered by its capture time. After a pause of the source, a relay with history counted on while a new one took
the capture time, so a failover repeated or skipped a segment (seed 391). Filler now takes up the skipped numbers, and a segment whose number is taken is left out.

On a full link, a player that was behind received one segment a second and never caught up, because every segment had 1 s of slack in the
send queue. A segment whose successor is listed now has 200 ms.

With both changes and HLS players forced into every third seed from 1 to 898 (restores excepted), 5 of 300 failed at `2b73f71`. Seeds 202, 298, 490 and 778
miss 3 to 31 segments; their causes were not examined. In seed 643 a low-latency player fails over after one part of a segment and receives the rest in
a lower rendition. Seed 5034 went from 40 late segments to 1 missed one.
