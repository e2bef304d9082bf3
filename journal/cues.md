# Getting a cue to whoever packages the stream

A stream is packaged by a relay for a stock encoder, by `vokalo publish`, or by an application. All three end in `client.Publisher`, after transcoding and
before the origins compare digests. The box is therefore written there, once.

## From a backend to the publisher

| Option | Result |
| --- | --- |
| Any relay takes the request, and the origins pass it to the gateway | Works without the directory. Not built: two new link messages, and every edge could send cues for any stream |
| The request is redirected to the gateway | Not built: an operator's admin token would go to an edge, and a cue would be lost with the gateway |
| **The leader holds it, and a heartbeat reply carries it** | Chosen. It adds up to a heartbeat's interval. The gateway's report names the last cue of each connection, so a resume, a new gateway and a reconnected encoder all get the current cue by the same rule |

The request waits until a reply has carried the cue, so that a 200 is not lost with the leader. IDs count time, and so continue without state.

## Newcomers

A separate "current cue" in the session record would need a path through origins, relays, playlists and the CDN. Repeating the box in each segment needs none, and costs at most 8.6 kbit/s.

## The bitrate limit

Cues are bytes of a rendition, and the gateway ends a broadcast that exceeds its declaration. A backend could so have ended a seller's broadcast: 1 KiB twice a second is 11% of a rendition of
150 kbit/s. The publisher runs the gateway's limiter with and without cues, and keeps the difference within the 8 KiB that the gateway adds for fMP4.
