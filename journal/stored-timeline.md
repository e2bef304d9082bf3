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
Comparing only neighbouring segments fails, because most stalls begin inside a segment. A stall that ends in a burst needs no entry, so without a step in the capture times the writer waits 0.6 s before it takes a silence for a pause.

A skipped run of segments could take no number at all. It takes one, for 0.3 s of filler, since every loss must be marked.

`TestRelaysAgreeWhateverTheBroadcasterStates` runs the writer against real windows with random numbers, clocks, pauses, stalls, skips and changes of gateway.
