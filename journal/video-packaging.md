# Packaging real video

## The problem

The core carries opaque payloads and cuts by a rule that looks at one chunk. Real video adds decoder configurations,
timestamps that misbehave, and a bitrate that nobody declares, while admission needs a peak before the first byte. HLS
also needs facts that a newly started edge has not seen. All of this had to fit without a second pipeline.

Only the RTMP chunk size below was compared by measurement. The other options were rejected by reasoning, and not built.

## Package before the publisher

The adapter packages once and hands finished bytes to `client.Publisher`. Both halls then store identical bytes by
construction, origins never parse media, and `vokalo publish` shares all of its code with the relays. Packaging in each
origin would have needed a deterministic muxer with stored state on both sides.

Each segment repeats its `ftyp` and `moov`, about 1.1 kB or 9 kbit/s. A separate initialization object would save that, but
needs its own path through the store, the tree, repair and the viewer protocol.

## An epoch is the only discontinuity

| Option | Why not |
| --- | --- |
| A discontinuity counter in each segment | A restarted encoder, on another relay, does not know the previous count, so it would fall |
| Unix-time decode timestamps | Removes the reset at a restart, but a stepped clock brings it back, and a new `moov` still needs a count |
| **A new epoch at every change of parameters** | Chosen |

The directory already makes epochs rise, so the epoch is the discontinuity number, a broadcast's declared size and codecs
stay true, and a replay of one epoch is one plain MP4. The price: a change of resolution needs the directory, and pauses
the stream while the directory is down. The discontinuity number later became a field of the payload; see [hls](hls.md).

A jump or a pause in the timestamps is removed instead ([how](cuts-and-timelines.md)), since it changes nothing for a decoder. Removing a real outage
leaves capture times behind for good, so they move forward once media has been over 1 s late for 2 s. The 2 s keep a
backlog after a network stall, which arrives late and then catches up, from being mistaken for an outage.

## The declaration

Stated bitrates are averages, and x264's default rate control states none. A fixed generous declaration would make every
viewer reserve it. So the adapter guesses, runs the gateway's own limiter on each chunk, and reopens before the gateway
would refuse. The probe is the first segment, which nobody could watch before it is complete anyway. The segment that
broke the limit is repeated whole in the new epoch on the same timeline, so a player does not need a keyframe there. The
tests decode the same frames across such a change.

The weak point: a still first second gives a low guess and an early reopening, and one busy scene raises the declaration
for the rest of the broadcast.

## RTMP publishers per core

The first figure was about 90, far below what the bytes explain. The profile put 56% of the CPU in `read`. ffmpeg writes
each RTMP chunk and its header separately, at the default chunk size of 128 bytes, but adopts the server's size. The server
had announced none, because it sends nothing large.

One relay, 100 ffmpeg publishers of 2.66 Mbit/s, 8 s profiles, on a shared machine with a load average of 20 to 50:

| Chunk size | CPU seconds, in the order run | Publishers per core |
| --- | --- | --- |
| 128 (runs 1 and 3) | 9.11, 8.40 | 88, 95 |
| 65,536 (runs 2 and 4) | 3.50, 4.38 | 229, 183 |

That is two runs of each. `read` is still 30%: one wake-up or more for each frame. Reading only every 40 ms should remove
most of it, but was not tried, since it has to sit beneath TLS and ingest is not the bottleneck of a sale.

`TestRTMPPublishersPerCore` (40 publishers, the relay's start included) gave 167 to 188 then. Two runs on the finished relay gave
102 and 134, on the same shared machine. The versions were not run alternately, so it is not known whether the code or the load differs.

The chunk reader is our own. The library's rejects extended chunk stream IDs, has no ModEx, and allows 10 MB on each of 62
chunk streams before authentication. Only its AMF0 codec is used.

## The player's buffer

The buffer is 2.6 s just after a segment arrives. A frozen edge is noticed 1.5 s after its last byte, which leaves 1.1 s
to resume. It is measured in buffered media, because a phone's clock cannot be trusted to within 4 s. Capture to screen
was 2.7 s, and at most 2.87 s through a drain, a kill, a freeze and a lost hall, with no stall.

A wrong guess: that Chromium would stall at frames that lack their keyframe, and need a seek over the hole. It reports the
hole as buffered, plays the audio, and holds a still picture until the keyframe is due. The first test of a 250-frame
interval counted frames per second played and failed on that; it now waits for decoded frames. The seek remains for holes
in both tracks.

The input tests first required 3 s of live playback from an 8 s broadcast. On two cores shared with a load average above
100, one browser played 2.6 s and failed; whether it skipped forward or joined late was not established. That was a hidden
timing assertion, so those tests now play the buffer again after the broadcast. Only the fault test asserts live timing.
