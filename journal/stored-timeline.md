# A stored timeline with one writer

**Problem.** Five components decided HLS numbers: the packager's clock, the encoder's offsets, each hall, a median of three clocks at the gateway, and each relay's filler.
The result was in the payload, which is immutable, so nothing could correct it. Five known issues remained: a native publisher that ignores `first_number` or pauses (the last number fell from 1006 to 1002, and from 1013 to 1010),
two with wrong clocks after restarts of the halls, a date before the end of its filler, and leading gaps that hid one of two discontinuities. [HLS numbering](hls-numbering.md) has the earlier design.

**Decision.** The gateway writes entries (`internal/timeline`), the halls store and forward them, and a playlist is a function of entries and segments. All five cases pass.
Only the chosen options were built; the others were rejected on paper.

## Who writes

| Option | Verdict |
| --- | --- |
| Each hall | They see different segments at different times, so they would disagree |
| The broadcaster | That was the earlier design. It cannot be enforced |
| The directory | A pause would then need the directory |
| **The gateway** | It sees each chunk before either hall, and its entry travels ahead of that chunk on the same links |

A gateway keeps no state, so a hall tells it the entries and the newest segment when it opens, and again whenever another connection shows media. That covers a handoff, a takeover on standby and a prepared ladder.
Two gateways of one epoch merge: the higher entry of a segment stands, and one that would lower later numbers without a skip is void.

## The payload's numbers are a proposal

The plan was to ignore them and delete `SetNumbers`. But relays of 0001eadc read nothing else, every stock encoder reconnects during a rolling upgrade, and an old parent drops the new frame.
So the writer keeps a payload's numbers if every relay can list them, and a relay without an entry uses them. `hls/upgrade-keeps-numbers.py` shows a holder of each release agreeing through three reconnects.
The same rule makes stored epochs keep their numbers with no migration. Replay also needs the payload's numbers, to join the epochs of one input, and the writer uses their difference to continue a prepared epoch exactly.

The handling of a diverged window also stays. A cut-off relay lists filler that no writer can know of, and a gateway of 0001eadc corrects nothing. Dropping segments until their numbers are free would stall such a relay for the size of the fall.

## Where entries are stored

| Option | Verdict |
| --- | --- |
| The 16 metadata indexes of an epoch | An epoch can have any number of entries |
| In each segment's header | A hall that gets the segment by a backfill has other bytes, which the store refuses as a conflict |
| The upper half of the indexes | A hall of 0001eadc would list them as segments |
| **A stream of their own, `STREAM/timeline`** | Repair, retention and the index work unchanged, also in 0001eadc. The floor of a sequence is its entry |

An entry every 60 segments bounds what retention can take from a long epoch. Dates rise with sequences within a show, so replay by time is a binary search.
The hall searches the segments, not the entries: that also serves epochs without entries, and its index skips holes, which a relay would have to scan.

## Time

An entry has its capture on the cluster's clock, the one that tickets use. The first idea was each hall's arrival time, but repair would copy one hall's clock to the other, and a hall may restart with a corrected clock.

## Pauses and backlogs

The encoder knew its own clock; the gateway sees only arrivals and capture times. It models the filler: it keeps the last segment that every relay must have listed, and at each keyframe compares the free numbers with the filler that could be due.
Comparing only neighbouring segments fails, because most stalls begin inside a segment. A stall that ends in a burst needs no entry, so without a step in the capture times the writer waits 1.2 s before it takes a silence for a pause.

The encoder's own statement of a pause was deleted and then restored: without it, a relay of 0001eadc answers 410 after a pause during an upgrade. The writer adopts it, so both releases agree. It can go with the next release.

A skipped run of segments could take no number at all. It takes one, for 0.3 s of filler, since every loss must be marked.

`TestRelaysAgreeWhateverTheBroadcasterStates` runs the writer against real windows with random numbers, clocks, pauses, stalls, skips and changes of gateway.

## Measured against 0001eadc

ffmpeg sent RTMP through a proxy that held its bytes, and two edges were polled. One run each, before the writer adopted stated pauses. Neither release answered 410 or added a discontinuity.

| The proxy, and the keyframe interval | Filler, s: 0001eadc | Now | Largest overlap of dates, s: 0001eadc | Now |
| --- | --- | --- | --- | --- |
| Holds 4 s (1 s), 7 s (2 s) or 12 s (1 s), then sends all | 1, 5, 10 | 1, 5, 10 | 0 | 0 |
| Stays late by 3.4 s (1 s), 7 s (2 s) or 12 s (0.5 s) | 2, 7, 12.1 | 2, 7, 11.1 | 0 | 0 |
| Stays late by 4 s (1 s), 7 s (2 s) or 12 s (4 s), and catches up 10 s later | 5, 9, 17 | 4.3, 8.3, 17.3 | 1.0 | 0.3 |

The edges listed different URIs under 2 to 4 numbers in three of these 18 runs: both releases at a pause of 12 s, and this one at 4 s, which three repeats did not show again. Which URIs they were was not recorded.

With one edge of each release and stated pauses adopted, nine runs had no 410. Seven had the same URIs. A pause of 12 s gave filler of other lengths, and after a catch-up the timestamps differed by 0.7 s.

## Show IDs

A show was to get an ID that does not derive from epochs. That was not built. A grant that races an end names the ended show, and both halls, replay and the directory must each derive the next ID alone; see [shows](shows.md).
A counter would have to be read from the previous show's records, which a refilling hall and an added shard lack, and a restored directory would have to continue it. Epochs already have those guarantees. With ranges, IDs jump by 256, which breaks nothing.

## A bug that the property test found

The writer first compared only numbers with the filler. Segments of 0.5 s take two numbers a second, so after an undated pause the numbers sufficed while the timestamps still overlapped the filler, and the window diverged.
It now requires room in both. The test passed 3,000 cases before a longer wait for backlogs exposed this, and 18,000 after the fix.

## A bug that another reader found

A relay that stalled for 6 s across a change of resolution made its edges answer 410, in 3 of 3 runs; 0001eadc did not. Each epoch has a new writer, which took the hall's newest segment for the one that filler follows.
But that segment had come too late for any playlist. The halls now track the last listed segment too (`Follower`), and tell it to each writer. The first guess, that filler was counted only until a late segment's capture, was a second bug, and fixing it alone left 2 of 3 runs failing.
The extended property test then failed once in about 10,000 cases: a date could overlap filler that fell due while a relay waited for a hole. After that fix it passed 64,000.
