# Serving HLS

[Moving stock players by their playlists](hls-playlists.md) revises the sections on moving a player and on numbers.

## The problem

Stock players must use the same cache and admission control as the native protocol, but they keep no connection, cannot be
told to move, and require numbers and playlists on which every relay agrees. The target for CPU time was nginx serving the
same stream.

This entry was written after the code, from its history, the logs and profiles that were kept, and one new measurement.
The logs were matched to their fixes by time and content.
The players' behaviour in the next two tables comes from trials made before the project, with hls.js 1.7.5 and ffmpeg 5.1
and 9.0. They were not repeated.

## Moving a player

| Option | hls.js in the trials | Result |
| --- | --- | --- |
| Redirect the playlist | Every reload returns to the first relay, and playback ends with it | Rejected |
| Absolute URLs for new segments | Playlists stay at the first relay | Rejected |
| Backup variants, and 503 from the old relay | 6.8 s stall | Rejected |
| Backup variants, and 404 | No stall | Used for eviction |
| Content steering with a TTL of 1 s | Hides a frozen relay (0 to 0.5 s), at one more request per viewer-second | Rejected for its cost |
| Content steering with a longer TTL | No stall at a drain or a kill | Chosen, with 8 s |

The price is a frozen relay: hls.js stalls for about 9 s. ffmpeg follows none of these, so it is admitted only at an
owned relay, and a drain waits for it. Pathway clones list a URL for each variant, because `HOST` cannot change the port.

With the recipe of `docs/reference/hls.md`, `TestHLSThroughFaults` measured no stall and at most 2.64 s from capture through a drain,
a killed edge and a lost hall. One earlier run had a stall and 3.23 s after the hall was killed. Its acknowledgements were
already up to 0.2 s late before the kill, and the machine's load average was above 140 a few minutes earlier, but the cause
was not established.

## Numbers and holes

| Option | Why not |
| --- | --- |
| Number segments by keyframe time | Skips every other number with 2 s keyframes |
| `EXT-X-GAP` for a hole | One gap segment moves hls.js off a healthy relay |
| The epoch as the discontinuity number | Built first, then replaced; see below |
| **Both numbers in the payload, and a playlist that slides past a hole** | Chosen: a relay needs no history |

Three things failed in the first runs with real players:

- **A discontinuity at every epoch.** An input that outgrows its declared bitrate changes epoch between keyframes. hls.js then
  had a hole in its buffer from 2.021 to 2.075 s, and later stalled at 5.15 s with 1.9 s buffered. The number now rises only with the
  codec parameters, and that input plays with no error. This revises [video-packaging](video-packaging.md).
- **A last segment with one audio frame.** hls.js stopped at 7.907 of 8.000 s and never ended. A last segment of under 100 ms
  is no longer listed.
- **A change of resolution in ffmpeg.** It ignores every `EXT-X-MAP` but the first. It returned all 285 pictures, but the
  first of the new size had the wrong hash. The first keyframe after a change now carries its parameter sets in band.

## CPU time per viewer

A viewer makes two requests a second, and blocking reload releases all viewers of a stream at once. All URLs after the first
are relative, so one rendered playlist serves every session. The server takes the connection over from `net/http` and parses
later requests itself.

Each step was measured afterwards at its own commit, with `bench/edge -hls -transport plain -server vokalo -duration 5s`, in
three alternating rounds on 2 cores:

| Step | Commit | Viewers | µs per viewer-second, in the order run |
| --- | --- | --- | --- |
| A goroutine for each connection | 13b312a | 4,000 | 78.0, 86.2, 121.8 |
| One goroutine that polls every 20 ms | 00c094e | 4,000 | 72.9, 70.6, 74.2 |
| Popular segments by `sendfile` from huge pages | 14ee7fd | 3,000 | 70.3, 66.3, 72.8 |

Polling saved 15% at the median, and added about 30 ms to the median delay. A profile of the first design had 10% of its samples
in the scheduler. The gain of `sendfile` is within the spread, and the benchmark's viewer count changed with it.

Beside nginx, after the last of those steps: 3,000 viewers of 150 kB/s, a server on 2 cores, alternating runs, and a load
average of 149 to 388 on the shared 32 cores.

| Transport | Vokalo, µs per viewer-second | nginx | Ratio of the median viewers per core |
| --- | --- | --- | --- |
| Plain | 75.6, 88.9, 79.8 | 83.3, 74.8, 80.3 | 1.01 |
| TLS | 136.3, 137.9, 134.7 | 214.1, 229.3, 239.2 | 1.68 |

On plain HTTP that is level, within the spread of the runs. System calls were then 76% of the profile, and `sendfile` alone 39%.
Shared pipes have since replaced it; see [edge-fan-out](edge-fan-out.md), and `docs/performance.md` for the current figures.

## The queue tests

Both browser tests of the queue failed intermittently: the player was admitted to a cluster that was supposed to be full. The
setup joined 25 viewers, and assumed that a queued viewer implies a full relay. The edge's reports, up to 1 s old, showed otherwise:

| Seconds after the last join | Edge's viewers, of 5 that fit | Queued |
| --- | --- | --- |
| 1.0 and 1.5 | 4 | 20 |
| 2.0 and later | 5 | 15 to 18 |

The limit on the rate of joins had queued the burst, and the last reservation stayed free until the first retry. A browser that
started within that second took it, so the tests could fail on an idle machine and pass on a busy one. The setup now waits until
every relay reports less free capacity than one viewer. The product is unchanged: the queue holds no state, so it orders only
tickets that have come back.
