# HLS leads that were not changed

**Found by:** models that listed the known bugs and tested HLS.

| Lead | Result |
| --- | --- |
| A player that loads `index.m3u8` again at a takeover sees no discontinuity tag | Holds. `EXT-X-DISCONTINUITY-SEQUENCE` is the mark of a playlist's first segment, and `test/faults/outages/hls-rejoin-at-takeover.py` checks it |
| A Low-Latency player that fails over within a segment gets the rest in another rendition | Holds by reading, and by `TestFailoverAfterAnUpgradeListsNoPartsOfABegunSegment` |
| At a takeover, the next holder's playlist began one number after the player's position | A new window begins with 10 s of gaps; see `TestRelayWithoutHistoryListsEveryNumberOfOneWithIt`. The audit's run was not repeated |
| A player that joined at a revoked node gets 401 at its second failure | Fixed; see `hls-second-failover-after-revocation.md` |
| After a hole of over 10 s, relays disagree on a discontinuity | Not reproduced with a holder frozen for 16 s, or for 10.5 s with segments of 0.5 s: all 33 and 55 segments had the same numbers at both relays. The first got one 410, and both then listed gaps |
| On a full link, a segment that an upstream failover delayed makes a player time out | Not reproduced in seeds 0 to 99, nor in the 88 seeds of `journal/hls-failover.md` |
| On a link at a tenth, HLS players miss more segments than native viewers | Open. On three cores, `slow-edge` with 40% HLS players had 6 misses beyond its allowance. Its first 40 s, `test/faults/hls/link-at-a-tenth.py`, had 3, 0 and 2 in three runs of 70dc0921, which were not traced, and is listed as a race |
