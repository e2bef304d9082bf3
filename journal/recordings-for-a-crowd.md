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

**The runs that refuse.** With the ledger's limit logged at each tick, six runs on an exclusive core all finished, and the limit stayed at least 25% above the players. With another process taking 30% of the core, 1 of 4 refused 362 playlists.
The edge then counted on 0.6 cores. It gives recordings 70% of that and newcomers 80% of the rest, and priced a response at 135 µs while the crowd connected, against about 90 µs later. That admits 2,500. Nobody who was admitted stalled.
It is the intended answer to a short CPU, and was left: a smaller margin would evict players instead.

**An eviction.** With `-cores 4` on a busy machine, five of six runs finished all 3,000 at 102 to 109 µs, beside nginx's 94 to 98. The other cost 121 µs, and 431 players got 503, the first at its sixth segment.
The ledger's limit was not logged in that run, so the cause is not traced.

## The tree

An edge reads through the central relay that a hash of the segment's run names, on the link protocol, so the checksum and the token's check at the hall are unchanged. The clip's 20 segments left the halls 20 times.
The check for a deletion composes: each level starts its call after the request has arrived. A parent that refuses for the site's link must not be bypassed, so that refusal is distinct from every other failure.
MP4 files at first read the halls outside that budget: five downloads cost live viewers 200 segments on a 30 Mbit/s site link. Reading them through the parent would evict its clips, so an edge asks it only for the bytes of the link. Nobody missed one in two runs after that, and 9 were missed in another.
An edge that reaches no central relay in time still reads the halls without that budget.

**The remaining misses** had two causes. Until an undeclared link queues, its estimate is a central relay's whole link, for the sake of displaced viewers, and recordings got half of that: 170 Mbit/s on a link of 30.
The saturated link was then remembered at what the live copies alone had received, so parents ended copies. Recordings now grow only by what the load has proved, and count towards the remembered rate.
The two changes were not measured apart.

| `history/downloads-fill-site-link.py` | Runs with misses | Downloads, Mbit/s |
| --- | --- | --- |
| Before, 20 s | 1 of 4 | Not recorded |
| Before, 40 s | 1 of 6 | 2.5 to 3.8, and 8.2 in the failing run |
| After, 40 s, which no cache holds | 0 of 6 | 5.3 to 7.1 |

Rejected by reasoning: a duty cycle at each edge, whose sum over 600 edges is unbounded, and one at the parent, which one slow edge would use up. The price is a ramp of some seconds for a crowd on a fast link that is not declared.

**Files.** One of up to half the cache is made of cached segments. A longer one would evict its own start before a second reader came.

**Playlists.** Sending the parent's playlist would also align the edges' numbers, but an event playlist must stay append-only across a change of parent, and each reload of a long show would need a delta.
The edge instead reads the listing and the outlines through the parent, which coalesces them and caches nothing. The check for a deletion is thus unchanged. A date search still goes to the halls.

## A playlist of 24 hours

| Option | Verdict |
| --- | --- |
| Read each header | 86,400 random reads, which the hall's pacer prices at 20 s of a core |
| Cache them at the relay | The first request is as slow |
| Interpolate between timeline entries | Durations would be wrong, and there would be no cues |
| **Pages of outlines, written at ingest** | 338 reads. They are derived data, checked against the index's digests, so a lost page costs only time |

The rest of the time went to the index: each page of a range read a full page from every run, and sorted them. It now stops at the oldest run that fills the page.

The first request after a start still took 0.23 to 0.53 s. `BenchmarkDayLongPlaylist`, with all nodes in one process on a shared machine:

| Step | Cores | First request, ms | Later ones, ms | Allocated, MB |
| --- | --- | --- | --- | --- |
| One relay and the halls | 2 | 277 to 526 | 180 | 146 |
| A central relay in between; reused buffers, sized slices and no floating point | 2 | 237 to 289 | 180 to 194 | 34 |
| Six ranges of outlines at once; one lock for a page of the index | 2 | 170 to 247 | 131 to 146 | |
| The same | 4 | 101 to 202 | 73 to 98 | 42 |

I took the page faults of the allocations for the whole cause. Removing three quarters of them only paid for the added hop. The rest was one goroutine that waited for 338 cold reads in turn.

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

## A show's ID

The ID is stored with each epoch, and orders name a show's stored epochs. Its value is still allocated from the epochs: it is the lowest that may belong to the show.

| Option | Verdict |
| --- | --- |
| A counter or a random ID from the directory, with the next one in each grant for the case that the show has just ended | The directory hears of an end up to 2 s late. Two ends within that time give two shows one ID, and deleting one deletes both |
| The end waits for the directory | Puts it on the path of `Close`, and no show could end during its outage |
| An opaque string that encodes the stream and the number | Every API would have two IDs, since the webhooks of 0001eadc promise the number |
| **The number, allocated without coordination** | Both halls, the directory and a relay reach the same value after any race. The docs no longer promise a relation to epochs |

The first release stored no shows, so its recordings could not be clipped, kept or deleted one by one. Replay now gives each of them the ID of its first stored epoch.

## A rollback

An origin of 0001eadc ignores orders, so it would serve a deleted show and expire a clip. A marker with another format version stops it on a disk that has saved an order. The directory refuses it on any other disk.

## Memory of a day-long playlist

A scratch copy of `BenchmarkDayLongPlaylist` on 0b53b999 held every response at its first write, and read the live heap of the process, which also has both halls and a central relay. Each audience had a new edge, and ran once.

| Requests at once, all answered with 200 | 1 | 30 | 300 | 3,000 |
| --- | --- | --- | --- | --- |
| Heap, MB | 12 | 15 | 19 | 30 |

The audience shares one playlist. Each further request adds about 6 KB, including the benchmark's own request.
