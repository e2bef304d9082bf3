# A stock encoder's backlog, clock and sudden bitrate

Three faults in `internal/relay/encoder`, all found with real encoders and players.

## A stall of 6 to 12 s disconnected the seller

A silence detaches the in-process publisher. The backlog then went out on a new connection as live media of age 0, and the
gateway ended the broadcast for a lead above 6 s. The native publisher had the same fault for a source that reports its
delay: it skipped old segments only once they were complete, and by then it had sent all their chunks but the last.

| Option | Result |
| --- | --- |
| Raise the gateway's lead to 15 s | Not built. Viewers would get 15 s of media at once, on links that are reserved for one |
| Pace the backlog at real time | Not built. The seller would stay 8 s behind for the rest of the show |
| Pass each chunk's true lag as its delay | Rejected on paper. An encoder with 8 s fragments is always up to 7 s late after one pause, and would lose half of every fragment |
| Only store what is over 2.5 s late, after a silence, once the lag has fallen by 0.5 s | Chosen. After a stall of 8 s, ffmpeg stays connected and its newest picture is level with a control's |

My first rule hid everything late that followed a silence. That hid the first 2 s after an encoder that had paused and had no
backlog, which is why the rule waits for the lag to fall. An uplink that regains less than half a second per second is shown late, and
is skipped forward in steps of 2 s as it catches up. Waiting instead would leave 27 s without video after an 8 s stall at 1.3 times the bitrate.

## Dates ran into the future

Capture times could move only forward. With a clock 0.5% fast they were 7 s ahead after 24 minutes. They now move back by 15 ms a segment once
media has been early for 16 s. A single step would make playlist dates ambiguous. Using the smallest lag as evidence would be wrong for long
fragments, whose end is always early. In an hour at 0.5 and 0.8% fast, no date is over 0.2 s ahead.

## A jump in bitrate lost pictures

The segment that outgrew its declaration was abandoned, and repeated in the next epoch. That is harmless until one viewer requests parts: the
half that was shown cannot be shown again. With a jump from 0.3 to 5 Mbit/s, HLS lacked 30 pictures, and the players froze for 1.0 and 0.8 s.

| Option | Result |
| --- | --- |
| Let the old epoch finish the segment | Not built. 600 kB for each viewer would be unreserved, and would delay other streams |
| Teach the playlist and the player that the repeat continues the half | Not built. Every third-party client would need the same rule |
| End the segment where it overflows, and make the rest a segment of the new epoch | Chosen. No missing picture and no freeze, with the jump 0.2, 0.5 and 0.8 s into a segment |

I expected hls.js to skip a piece of 200 ms, as it does filler of that length. It did not. Lowering a declaration abandoned a segment in
the same way, and now waits for a boundary.
