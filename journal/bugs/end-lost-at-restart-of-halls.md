# A confirmed end was reported as a timeout if both halls restarted at once

**Found by:** a model testing the fixes of a broadcast's end.

**How it showed:** Viewers had the end, but the webhooks said `input_lost`, and `timeout` 30 s later. It is a race: 3 of 3 runs on 0761ec17, and 1 of 4 later. 547cd82 has it too.

**Cause:** An origin reported only the ends in its table of streams. That is empty after a restart, and drops a stream 30 s after its end, so an end during a longer outage of the directory was lost too.

**Fix:** The leader names each open show without input in its replies to the shard's origins. They read its end marker from the index, and answer in `Report.StoredEnds`. Loading the stream as an open does was rejected: that would also fix what the hall knows of its peer's recent segments, possibly before the peer is connected.

**Still open:** An end is confirmed once a hall has read it, and stored with the next commit. `TestAnnouncedEndSurvivesAPowerLoss` is skipped while a crash between the two loses it. A fix needs a reply that says an end is stored, and was not attempted. The fault case leaves the disk only 0.5 s for that commit, so it is in `long-cases.txt`.

**Cost:** Two optional fields in a heartbeat and its reply, which 547cd82 ignores, and one index lookup for each such show, at most 512 per tick.

**Tests:** `TestRestartedHallReportsTheStoredEndsOfOpenShows`, `TestStoredEndEndsAShowAfterARestartOfTheHalls`, `directory/end-lost-at-restart-of-halls.py`.
