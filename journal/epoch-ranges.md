# One grant covers a range of epochs

## Problem

An epoch has one ladder, so every change of resolution, bitrate or burst allowance needed a grant. That had three effects, which caused about
25 entries of `bugs/` and five known issues:

- The stream paused while the directory was down.
- The new grant could be above the seller's own next connection, and fence it.
- If the next connection won, the backlog had no epoch that a hall would store.

Each had a workaround: a delay of 3 s, a table that ordered the inputs of one process, converting a backlog into the previous epoch, and a reconnect
that reset our own limiter. WebRTC senders change their resolution under congestion, so this had to go before them.

## Options

| Option | Result |
| --- | --- |
| A grant that is fetched in advance | Rejected [earlier](bugs/encoder-moves-during-reopen.md): it covers one change, and is above a successor that came before it |
| The halls choose the epochs, and the grant is only a fencing token | Two halls would have to agree on a number, and a backlog would have none below its successor. Not built |
| A range of 4,096 | Viewers' tickets hold 16 bits of an epoch, which would wrap after 8 reconnects. One grant would use a show's whole reserve after a shard is added. Not built |
| **A range of 256** | Tickets wrap after 128 reconnects. At one change in 10 s, a range lasts 42 minutes |

These details followed:

- **Only on request.** Without `range=1` a grant has one epoch, so a program of the previous release sees no change. That is also why `Vokalo-Previous-Grant` and
  `directory/reopening.go` stay, although the plan was to delete them: those programs use them, and so does the 256th change.
- **Epochs are a shared resource.** Forgotten streams and new shards continue above the highest one. At 1,000 requests a second, one token would have used up 2³² epochs
  in 4.7 hours. A stream now gets 64 ranges at once and then one in 10 s.
- **The previous epoch's ticket has its own header.** As `ticket`, a gateway of the previous release would take a new epoch with the same description for a
  resume of the old one, and its segments would conflict.
- **A backfill may store an epoch that never was on air.** Its resume ticket would then pass admission, so the hall refuses to put that epoch on air.
- **Headroom.** A grant from before the audience came has no limit. The gateway renews it for any change that raises a bitrate, which costs up to 200 ms if the directory
  hangs. Without the directory the raise is admitted by the grant's old limit: refusing it would leave every viewer without video.

## The encoder

`broadcasting.Machine` has one way to change the epoch: request, then switch. It switches at once if the chunks force the change, so they wait in the publisher's resend buffer,
where the spool and the backfill already handle them. An optional change (lowering, a transcoded ladder, a [borrowed burst](bugs/rtmp-still-picture.md)) waits for the reservation.
A new layout is declared from its first chunk instead of its first segment, since a wrong guess now costs one round trip.

Longest wait of a viewer of parts when an RTMP encoder changes its resolution (real processes on two shared cores, three runs each, alternating; a chunk lasts 0.2 s):

| Directory | 0001eadc | Now |
| --- | --- | --- |
| Up | 1.01, 1.01, 1.03 s | 0.26, 0.26, 0.28 s |
| Paused from 4 s before the change to 6 s after it | 6.92, 7.23, 7.30 s | 0.28, 0.28, 0.28 s |

The first row's gain is that of the first chunk, and the rest of the second that of the range.

## Wrong guesses

- I let the next show's ID follow the range. Halls, replay and cues derive it as the ended epoch plus 1 when a grant races the end, so the two disagreed. It is the ended epoch plus 1 again.
- A cue took the highest granted epoch for the present one, and got 409 after a quick restart. `hls/cue-before-next-grant-is-refused.py` found that.
- Once the simulator ran the machine, a full relay queued a change at the same bitrate for 5 to 7 s (seeds 26 and 50), because both epochs held a reservation.
  The old code had hidden that by leaving the air first. The next epoch now takes over its predecessor's.
- HLS numbered the discontinuities of synthetic streams by epoch. A takeover then put 256 tags into every playlist, which overloaded edges in 6 of 200 seeds. The [stored timeline](stored-timeline.md) ended that.
- A raise that was measured only on the unsent rest of its segment was too low, and took 5 epochs instead of 2.

## What remains

The 256th change needs the directory, as does every change until the origins are upgraded. It continues its epoch, so it cannot undo a takeover, but it can still race a
successor whose grant is not attached yet, and a takeover loses the media that waits for it. Fetching the next range when half is used would close that.
