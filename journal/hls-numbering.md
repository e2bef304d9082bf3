# One HLS number for a segment

## The problem

An input was numbered from the second of its connection, plus one for each segment. Segments last 0.5 to 1.4 s, so the numbers drift from the clock, and the next
input's then jump or fall. At a takeover they can fall by one or two without any drift. A relay with history kept an offset of its own, for good, and a relay without had none.
A player that moved between them repeated or skipped segments. Filler can do the same within one input: it takes one number a second, also for segments of 1.4 s.

## Options

| Option | Result |
| --- | --- |
| Number by capture time, as for other formats | Not built. A keyframe interval of 1.5 s gives segments of 0.75 s, so two share a second |
| Numbers that always jump, as in the first release | Not built. A jump ends playback in ExoPlayer |
| The origins or a new relay compute the offset from stored epochs | Not built. The halls can differ about an epoch's last segment, and resends change it later |
| A relay drops segments until their numbers are free | Not built for fMP4: a fall can be minutes |
| **The halls tell a new epoch its first number, and the broadcaster writes it** | Chosen. The payload has one writer, so the halls need not agree: the gateway takes the higher answer |
| **A window that must leave the source's numbers is shown only to players with one holder** | Chosen for what remains. Others get 410, and their next session gets a new window |

The second rule alone gives the promise. The first keeps it rare, since it moves every such player of the stream at once.
The first number is the last one plus its age in seconds, and at least one more. Filler begins after 4.5 s, so 2.5 s remain for the first segment to arrive.

With consecutive numbers, a new timeline could follow directly without a keyframe. A window now requires one.

## Falling numbers in real players

An encoder with segments of 0.53 s was killed, both halls were restarted 3 s later, and a new encoder started. In one run, every player continued.

| Player | Longest freeze, s | Notes |
| --- | --- | --- |
| ffmpeg, VLC, GStreamer, Chromium's own | 2.7 to 4.0 | One holder, so no 410 |
| The browser player over HLS | 8.9 | hls.js failed with "discontinuity sequence mismatch", and the player resumed |
| Shaka | 9.3 | It asked for its old `_HLS_msn` and got 400. It then played 8.3 s behind |
| hls.js in Chromium and Firefox | 14.4, 14.7 | By inference, it waits until the numbers reach its old position |

The conformance check also found a playlist URL whose numbers went back. So a 410 does not make a player forget its numbers. Not built: halls that read
the first number from the disk after a restart, which would remove this cause of a fall.
