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

## After a cut of the site

Seeds 580, 1076, 1220 and 1844 missed too many segments or stayed short, all with the site's egress 90% used. The trial took the first 32 seeds from 200 that have HLS players, that load and a cut as
their first fault, and ended each 21 s after the cut.

| Build | Failed seeds | Seconds with the egress 99% used or more | Failed HLS requests |
| --- | --- | --- | --- |
| Before | 13 | 257 | 657 |
| A waiting playlist request gets a 307, and a session that was never served is removed early | 10 | 244 | 107 |
| The 307, and a feed without a watching player pulls nothing | 6 | 220 | 76 |
| Before, with native viewers in place of the HLS players | 4 | 170 | 0 |

The guess that a newcomer makes three relays pull its stream was right, and the smaller part. Every player that left kept its stream pulled for 15 s, where a native viewer's lingers for 3 s.
The early removal was dropped, since an idle feed covers it. Removing every departed session early was not tried: a player that returns would find gaps where segments were listed.

Catch-up was then still two to three times that of native viewers alone, since an HLS newcomer pulls 4 s of cache and a native one 1 s. At an unsteady relay it now starts at the live edge.
On all 77 such seeds below 12,000, with the trim of f675344:

| Build | Failed seeds | Seconds with the egress 99% used or more |
| --- | --- | --- |
| A newcomer pulls the cache | 14 | 520 |
| It does not at an unsteady relay | 7 | 489 |
| Native viewers alone | 5 | 425 |

In seed 1796 a player lost its central holder in a cut of 10 s, timed out at five relays in turn, and then found a playlist that began after its position. It now waits at
one relay, whose leading gaps cover the wait. Always listing 30 s of gaps was not built: a player that returns to a relay would see the playlist go back.

## A late segment on a full link

Seeds 1274 and 1730 had shifted, and passed. In 88 seeds with a queue, the relay with the most subscribers or broadcasters was paused four times for 2 s. No request for a whole segment
timed out at another relay. Nor did one in 16 seeds whose broadcaster paused four times, for 0.9 to 1.5 s. There, Low-Latency players timed out on their preload hints and left their variant 773 times.
A hint of a format other than fMP4 is now refused after 1.3 s, which left 1.

## A link at a tenth

One run of `slow-edge.yaml` with real processes and 40% HLS players had 11 misses beyond the allowance, by four viewers. Three of them stayed on the slow edge throughout.
The edge reported an excess for 3.5 s. By inference, a player that stays fetches every late segment in turn, where a native viewer is skipped to live. This was not changed.

## Several renditions in one playlist

A playlist's leading gaps and awaited segments were those of its latest rendition. After an upgrade or a change of ladder that rendition lacks the earlier segments, so the playlist lost them, at
its front or its end, also at a CDN. Each item is now judged in the rendition in which it is listed, which replaced the special case for upgrades.
