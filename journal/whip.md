# WHIP, Opus and the broadcast page

## Problem

A browser could not go live, and an RTMP seller at 100 ms and 2% loss was frozen for 45 s of 60. All figures below are from 3 to 6 reserved cores of a
32-core machine whose load average was over 100, with headless Chromium 156 and ffmpeg 9.0 on loopback.

## Where the packets go

| Option | Outcome |
| --- | --- |
| pion's tracks and interceptors, with its sample builder | Not built. A track hands over a retransmission only when its next ordinary packet is read, and each stream has a queue and a goroutine |
| Our own ICE lite agent and SRTP on pion's parts | Not built. It would save three goroutine switches for each packet, at the price of owning ICE and SDP |
| pion's peer connection, with a buffer factory that passes each decrypted packet to a pure receiver | Chosen. Loss, simulcast and sync are tested in virtual time |

| 50 sellers at 2.6 Mbit/s, one core | µs per stream-second | MediaMTX, alternately |
| --- | --- | --- |
| WHIP, packet by packet | 7,883, 8,027, 8,300 | 9,002, 10,671, 10,234 |
| WHIP, one `recvmmsg` every 4 ms (4ba74098) | 9,248, 8,972, 8,591 | 10,403, 9,726, 9,881 |
| SRT | 12,937, 12,415, 12,356 | 14,587, 13,333, 13,629 |

The guess that batches would save a third was wrong: the socket stays in the runtime's poller, which wakes for each arrival (14% of the profile) whether or not anybody reads.
They were removed. **Twice MediaMTX is not met.** Decryption is 16%, packaging and forwarding about 22%, and most of the rest is the poller and pion's four queues, which MediaMTX has too.
Only the second option above, on a socket outside the poller, would remove those. For SRT, gosrt's 10 ms ticker with its acknowledgements is 29%.
The first SRT run was void, since conda-forge's ffmpeg has no SRT, and so was one WHIP run in which MediaMTX received only half of the media.

## AAC for the players that need it

| Option | CPU | Delay | Other |
| --- | --- | --- | --- |
| At ingest, one ffmpeg for each seller | 25, 25 and 26 ms for each second, once | Not measured; its frames lag by about two | 16 MB. Every edge serves the same bytes |
| On demand, one ffmpeg for each segment at the edge | 110, 114 and 120 ms for each second, at each edge that has such a viewer | 138 to 155 ms, and no parts | Needs ffmpeg on every edge. Each segment starts the encoder again |

Both were measured with the bare ffmpeg 5.1 command, and only the first was built. On demand is cheaper only for shows of which under a quarter of the time has any such viewer, and costs
most at a sale, on the machines that are then full. Switching the ingest relay to AAC when such a viewer arrives would change the codec under every other viewer.
So a relay with ffmpeg converts at ingest, and one without stores Opus.

The first version gave the conversion only free cores, like a ladder, and did not wait for it. A busy relay would then have stored Opus for a whole show, and a slow ffmpeg lost audio to
the packager's silence. Its cores are now always booked, and the video waits while it is over 400 ms behind.

## Simulcast

Chromium stops and resumes its higher layers, and each layer has its own timestamps. Layers change only at a keyframe that all of them have, which `Sample.EndsTrack` tells the packager. Three wrong guesses:

1. A layer that ended during a freeze went on repeating its keyframe: 215 epochs in 15 s when the uplink fell from 6 to 1.2 Mbit/s. The same run now has 4 in all.
2. The packager started a layout for any track that was due within 250 ms, so the lowest layer began an epoch without a keyframe in 4 of 20 seeds.
3. A layer counted as stopped by the wall clock, so after a pause of all layers the first to return went on air alone. The clock now stops with them.

## The page

- Chromium started at 360p and grew in three epochs over 8 s, although the answer named a start bitrate. `maintain-resolution` for the first 4 s gives one epoch at 720p.
- The page polls its session's status. A data channel would need SCTP in the relay, and says nothing once the connection is down.
- A drain is make-before-break. The second session's epoch starts at its first keyframe and takes over a segment later, so up to a second is stored and shown twice.

| Event, one run each | The viewer's pauses over 0.3 s (`smooth`) |
| --- | --- |
| 100 ms and 2% loss each way at 2.5 Mbit/s, for 300 s | None. 2,204 of 109,722 packets were lost, and the recording has no step over 0.2 s |
| The same for 30 s | 0.4 s at the start, where the recording's first picture lasts 0.7 s |
| The uplink falls from 3.2 to 1.4 Mbit/s | 0.85 s; then 540p |
| Drain | None |
| The sender's port stops working | 0.8 s; the epoch continues |
| Killed relay | 2.2 s |

The first page undid an operator's end, or took the stream back from another encoder, if it could not read its status for 10 s then. The publisher's `Continues` would have refused that at the halls,
but it also continues the timeline and skips a takeover's checks. An offer now names its previous epochs, and the relay asks its view and the directory.

3,000 offers with a wrong token got 401 in 3 s, at most 0.11 s each. With a token for any stream, 512 were answered and took 250 MB, so that limit is now 256. Three live sellers stayed live.

## Tests on a starved machine

With six busy loops on the two cores of all five video tests, one round passed. In the next, the relay queued two sellers for lack of CPU, for 10 and 40 s, and one ffmpeg needed over 45 s to encode its input.
A queued stock encoder starts at its admission, so the tests now expect fewer frames if, and only if, the relay has logged that. The input is encoded before the cluster starts, from a smaller picture.
