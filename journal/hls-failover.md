# HLS players in every kind of seed

## The problem

Seeds had no HLS players with a queue, shared links, a restore, a takeover or a small stream, because they failed there. With HLS players in two thirds of all
seeds, on every stream and through takeovers, 36 of the 133 such seeds below 200 failed.

## Causes

| Symptom | Cause | Change |
| --- | --- | --- |
| Unmarked skips, 26 seeds | A new broadcast's first segment took the number of a segment that was open in parts. A wrong guess was the restore: it only makes new epochs frequent | The open segment is always closed first |
| "The playlist starts after the position" | A relay without history listed only what its upstream had cached | A window starts with gaps up to its full length |
| A player repeats one segment at three relays | The window lists a segment once any rendition has it, but a full link drops renditions separately | Each store has an inventory of the window. A playlist ends before an awaited segment, and marks a missing one |
| "Every variant has failed, and one is gone" | A lost upstream was answered with 410, and the other holders were slow | 503. Only a drain is 410 |
| A shed stream's player gets filler | HLS never asked whether the relay must queue | 503 with a hint for a stalled stream, and for a new session |
| `drain_incomplete` (373) | A sealed relay still served playlists to a player that failed over | 503 |
| `drain_incomplete` (479) | An empty cloud relay sealed 0.3 s into its drain. The holder's sweep had not yet seen that, and listed a URI there | The holder checks the relay at each playlist, and no longer sweeps at a change of the view |
| `drain_incomplete` (331, 1637, 1667) | The simulated player left a variant after a failed reload, and still counted at its relay | In the player |
| `drain_incomplete` (175, 835) | In a run of gaps, the simulated player still counted at the relay of its last segment | In the player |
| A session is queued after a kill (530) | Both other holders were full and redirected to the dead relay, which had the most room in their hints. They then listed later URIs there | A target is listed only once a second segment is redirected to it |
| A player times out on a full link after a late segment (26) | An HLS segment had 1 s of slack, and native ones 0 to 1 s, so HLS was always last | 0.5 s. Less slack only for a segment that is requested late did not help: 8 misses for 3 |
| "The playlist starts after the position" (52) | By inference: the first holder took a player that came after 26 s for a newcomer, and left out the gaps | A player that can fail over is a newcomer for 4 s |
| An unmarked new epoch (1427, 1843) | A window that began with the epoch had no discontinuity tag | In a format other than fMP4, it follows the leading gaps |
| Repeats after a move (1435, 1711) | After 3 s of segments that came behind the filler, a slow relay listed them under later numbers for good | Filler pauses until the stream has caught up |
| A Low-Latency player stays 4 s behind (130, 170, 362, 490, 530) | Its relay redirected each request, and a redirect earned no HTTP/2 credit, so two requests a second were read | A session's redirect earns credit |

The first guess for the last row was the 200 ms of slack for each of five parts. A part whose successor is listed now has none. Seeds 202 and 434 then passed, and five others did not.
The first five rows together left 5 failures in 183 seeds, none of them among the 36.

## Options that were not built

| Option | Why not |
| --- | --- |
| A window for each rendition | An upgrade and a change of ladder list several renditions in one playlist |
| List a segment only when every rendition has it | Each viewer would miss what any rendition loses |
| Redirect the playlist of a relay without upstream | On its return that relay lists filler under numbers that the player has seen as video |
| Upgrade at a segment that every relay computes | An upgrade depends on the holder's capacity. A new holder instead lists no parts of a begun segment, which can stall such a player for up to 1 s |

The inventory replaced each store's first sequence and `readyCount`. `shortStartTimeout` went too: only a newcomer now waits for three segments.

## What remains

Before the last three changes, 10 of 430 further seeds failed. Seeds 1274 and 1730 miss one segment as 26 did. In 1796 a player reaches no playlist for over 10 s of a cut.
Five seeds with shared links (340, 580, 1076, 1108, 1220) stayed short for too long, and pass without HLS players. A guess: a newcomer that times out makes three relays pull its stream.

`slow-edge.yaml` with 40% HLS players has no miss in the deterministic simulator, on seeds 1, 2 and 207. It was not run again with real processes, so that fault stays listed.
