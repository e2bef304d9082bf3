# On a deeply slowed site link the most watched stream misses segments (open)

**Found by:** a model testing the core.

**How it showed:** With the site's egress at a third of its load, 32 of the most watched stream's 80 viewers missed up to 5 segments in 60 s.

**Cause:** Not traced. That stream shares its TCP connections with the long tail, and the link drops a tenth of the packets.

**Fix:** None. One attempt let a relay also end streams of the more watched half that have no more viewers than the median.
In two runs 16 and 32 viewers still missed segments. With and without it, only 29 to 38 of the other 155 viewers were ever queued, where two thirds would have to be.
The next suspect is therefore the detection of the shortage, or the return of ended streams, and not the protected half.

**Tests:** `test/faults/history/slow-site-link-delays-most-watched.py` shows it.
