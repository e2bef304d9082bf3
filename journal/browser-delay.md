# Delay in the browser

## Problem

The player buffered 2.6 s of whole segments, and the picture was 2.7 to 2.9 s behind. With parts at the socket, the rest of the delay is the player's choice.
The targets were 0.5 s with no stall in 10 minutes (`realtime`), and 1.4 s with no stall through any single failure (`smooth`).

## What to hold constant

The old rule held the buffer's level just after an arrival. With parts, what matters is the level just before the latest ones, and that depends on the source:
an encoder with one-second fragments delivers five parts at once, a full link delays the keyframe's part, and a relay short of CPU sends whole segments.
So the player tracks each part's arrival time less its media time, takes the worst of each second, and plays a margin behind the second-worst of ten seconds.
The worst is ignored because it is the join's burst or a failover. A fixed level was not built for parts; the unit tests show the cases that it would get wrong.

## The margin

Four players side by side for 90 s with the stall adaptation off, while the machine's load average was about 75. That run is a stress test more than an idle link.

| Margin, s | p50, s | Stalls |
| --- | --- | --- |
| 0.06 | 0.484 | 42 |
| 0.10 | 0.419 | 9 |
| 0.14 | 0.457 | 3 |
| 0.18 | 0.515 | 1 |

A margin that is too small raises the delay, since each stall adds to it. The first guess, 0.18 s, gave 0.504 s and 0.563 s in two runs, and missed the target. 0.15 s gave 0.450, 0.457, 0.392 and 0.407 s,
with no stall in 16.5 minutes, 10 of them in one run. Part of that gain is a quieter machine. Each stall adds 0.05 s, for devices that read further ahead; that was not measured on one.
`smooth` adds the 0.8 s silence timeout less one part, and 0.3 s for a resume: 1.05 s.

## Where the milliseconds go

`realtime`, 200 ms parts, p50 of one 30 s run that measured 377 ms. The browser's steps were timed with temporary hooks on `read`, `appendBuffer` and `requestVideoFrameCallback`.

| Step | ms | Source | What would remove it |
| --- | --- | --- | --- |
| A frame waits for the end of its part, which the next frame marks | 117 | Computed: the mean of 33 to 200 | Shorter parts |
| Encoder, audio interleaving, RTMP, gateway, origin, parent, edge and the browser's network process | 35 | The remainder of 153 measured until the append. parts.md has 5 for the relays | Little |
| From `read` to `appendBuffer` | 0.2 | Measured; p99 1.0 | |
| `appendBuffer` | 0.9 | Measured; p99 4.0 | |
| The margin | 139 | Measured before each append; 150 less the rate control's tolerance | WebCodecs and an audio worklet, with a smaller read-ahead |
| A frame waits behind the earlier frames of its part | 83 | Computed: the mean of 0 to 167 | Shorter parts |
| Rendering, relative to the element's clock | 2 | The remainder of 224 measured from the append | |

A part's length counts once in full, and JavaScript costs a millisecond. With the packager's chunks changed to 100 ms, one 45 s run gave 0.296 s and 1.26 s, with no stall.
200 ms stays the default, for the reasons in parts.md.

## Beside the peers

The figures are in docs/performance.md.

- SRS reaches the screen sooner: 0.22 s at `mw_latency 0`. With the 100 ms of its own low-latency sample, and mpegts.js holding 0.25 s instead of 0.15 s, one run gave 0.364 s beside our 0.450 s.
- The CPU target was half of SRS's at no more delay, with 200 ms parts. We use 0.18 of its CPU at its lowest setting, but are 177 ms later, and no 200 ms part can be as early.
  At about equal delay the ratio is 0.53 with 200 ms parts (18 ms later) and 0.52 with 100 ms parts (8 ms sooner). So the target is missed as stated, and nearly met at equal delay.
- hls.js on MediaMTX settled at 1.06 to 1.09 s in two runs and at 1.6 s in two others. Ours stayed at 1.24 to 1.27 s.
- The first CPU comparison was discarded: the benchmark pinned itself to cores 0 to 7, which were busy, whatever its affinity was.
