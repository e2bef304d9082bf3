# A killed relay lost its encoders' backlog

**Found by:** a model testing ingest.

**How it showed:** An RTMP encoder sent 3 s while both halls were down, and its relay was killed and restarted. Those 3 s were never stored. Up to 90 s can wait like that.

**Cause:** The only copy was in the relay's memory.

**Fix:** The relay copies the segments that no hall has to its data directory, once one of them has waited for 1 s, and backfills them after a restart. A drain waits for that.

Still lost: the segment in progress and the one before it, media that has no epoch yet, and everything if the disk is lost too, since RTMP cannot ask the encoder to send again. A native publisher has no directory for state. Its caller has the source and is told what is acknowledged, and `Publisher.ListBacklogs` with `NewBackfill` lets it do the same.

**Cost:** While both halls are unreachable, a relay writes its encoders' bitrates to its disk, up to 1 GiB, with their tokens. It lists each publisher's segments every 100 ms. Release 547cd82 ignores the files.

**Tests:** `TestSpoolKeepsTheUnstoredSegmentsForTheNextProcess`. `ingest/killed-relay-loses-backlog.py` failed without the fix, and passed 3 of 3; with `TRIGGER=disk` it is an expected failure.
