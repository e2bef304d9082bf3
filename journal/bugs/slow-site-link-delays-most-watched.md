# On a deeply slowed site link the most watched stream misses segments (partly fixed)

**Found by:** a model testing the core.

**How it showed:** With the site's egress at a third of its load, 32 of the most watched stream's 80 viewers missed up to 5 segments in 60 s.

**Cause:** That stream shares its TCP connections with the long tail, and the link drops a tenth of the packets. In a trace, connections stalled for up to 3 s, with BBR
windows sized for the earlier rate. When all parents stalled at once, an edge took that for a cut of the site, and so ended its first stream after 21 s instead of 6.

**Fix:** Silent parents postpone no shortage if the relay was congested already and still hears an origin.

**Still open:** The stalls. With that fix, one of three runs passed. In the others about 50 viewers missed up to 3 and up to 13 segments. The most watched streams would need a connection of their own.

| Attempt | Result |
| --- | --- |
| Also ending streams of the more watched half that have no more viewers than the median | 16 and 32 viewers missed segments |
| Ranking the recovery budget by viewers (kept, for another bug) | In one run, 5 viewers missed up to 6 segments |
| Reno in place of BBR | One run passed, with the stream up to 3.6 s behind. Long paths need BBR |

**Tests:** `TestSilenceOfCongestedParentsDoesNotPostponeAShortage` fails without the fix. `test/faults/history/slow-site-link-delays-most-watched.py` shows the rest.
