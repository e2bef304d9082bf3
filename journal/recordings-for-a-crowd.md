# Recordings for a crowd

**Problem.** With a [cache](replay-cache.md), 249 of 3,000 players finished a clip on one core, with the core 60% idle. A show of over two hours had no playlist, and there was no rewind.

## What a player is

| Option | Verdict |
| --- | --- |
| A session in the URL, as for live HLS | Every viewer's URLs differ, so no CDN can share them |
| No players, only a rate | Refusals fall on any request, and stop players that have started |
| **The connection, admitted for as long as the media that it was sent lasts** | URLs stay shared. A client that reconnects for each segment still holds one player's worth, and a CDN's connection counts by its rate |

The ledger has no entry for each player. It measures their sum, to tell their CPU time from the entries', and leaves it out of every other decision. A live viewer thus never waits for a player to leave.

3,000 players of 2.4 Mbit/s arrive within 2 s at one edge core, beside 100 live viewers (`make bench-clips`). The machine was shared with other work. One run each, except the last.

| Step | Finished | µs per viewer-second |
| --- | --- | --- |
| Admission by connection, with a smoothed load reported to the ledger | 2,479, and 1,974 in a second run | 146, 154 |
| One `Response` for all players of a segment, so the engine sends it by reference | 1,992 | 120 |
| The ledger counts responses over its own interval | 3,000 | 104 |
| The same, three more runs | 3,000 in each | 88 to 90; nginx's cache 75 to 85 |

**A wrong guess.** The cost of a response was taken for the limit, and lowering it admitted nobody more. The reported load lagged the CPU time by half a second, so the model inflated its costs during the very seconds in which the crowd arrived.

**Bursts.** 300 of 3,000 live viewers rewound on a link that live segments hold for 0.7 s of each second. No live viewer missed a segment, and 33 rewinders stalled: the pacer kept only 0.1 s of unused time, so it had little to send when the link was free. It now keeps 1 s, and in two runs nobody stalled.

With that pacer and a busier machine, the clip cost 107 to 122 µs, and nginx 93 to 99. Two runs finished all 3,000, and the first refused 433 newcomers. The margin is thin while the crowd arrives, since
connections and buffer fills are then counted into the cost of a response. A newcomer's playlist now waits up to 3 s for capacity. One run with that finished all 3,000 at 86 µs, on a quieter machine, where nobody had to wait; its gain is therefore not measured.

## The tree

An edge reads through the central relay that a hash of the segment's run names, on the link protocol, so the checksum and the token's check at the hall are unchanged. The clip's 20 segments left the halls 20 times.
The check for a deletion composes: each level starts its call after the request has arrived. A parent that refuses for the site's link must not be bypassed, so that refusal is distinct from every other failure.
MP4 files at first read the halls outside that budget: five downloads cost live viewers 200 segments on a 30 Mbit/s site link. Reading them through the parent would evict its clips, so an edge asks it only for the bytes of the link. Nobody missed one in two runs after that, and 9 were missed in another. That is not traced; the estimate of an undeclared link may be too high until it queues.
An edge that reaches no central relay in time still reads the halls without that budget.
Playlists are still built at each relay from the halls, at most twice a second.

## A playlist of 24 hours

| Option | Verdict |
| --- | --- |
| Read each header | 86,400 random reads, which the hall's pacer prices at 20 s of a core |
| Cache them at the relay | The first request is as slow |
| Interpolate between timeline entries | Durations would be wrong, and there would be no cues |
| **Pages of outlines, written at ingest** | 338 reads. They are derived data, checked against the index's digests, so a lost page costs only time |

The rest of the time went to the index: each page of a range read a full page from every run, and sorted them. It now stops at the oldest run that fills the page.

## Rewind

The event playlist is appended to at each relay, and not computed from the timeline's numbers. Those leave room for filler, which ffmpeg and Chromium's own player would request.
The price is that a segment which is stored late is left out, and two relays may then number the rest differently. The watch page therefore joins playlists by date.

The page keeps its live session at the lowest rendition while it is behind. Closing it and resuming by ticket would save that bandwidth, but a tenth of a sale returning at once would take the failover reserve.

A play token does not open the recording. A public stream has no token at all, and a hall would have to let any relay read any open show.

## Clips and orders

| Option | Verdict |
| --- | --- |
| Copy a clip into a stream of its own | Needs a grant, acknowledgements and a second deletion |
| Markers in the halls' logs | An old disk could forget a deletion |
| **Orders in the checkpoint's deletion record of the stream** | Paging, restores and the wait before replay already exist for those |

Retention rewrites kept segments before it deletes their file. That costs one write for each retention period. Showing a clip by its cue's ID avoids comparing the directory's clock with the broadcaster's.

## Not built

**A show ID that does not derive from epochs.** The ID is stored with each epoch and never changes, and orders name a show's stored epochs. What remains of the derivation is that an ID is at most its first epoch.
Listings use that as a bound, and halls of 0001eadc as a fence. A counter would need a second mapping in every hall, and users would see the same behaviour.

**The archive.** Relays read halls only through `replay.hall`, and retention decides what to keep only in `Store.applyRetention`. An archive needs a state between present and expired in the index, which survives the loss of its log files and is repaired without the bytes.
