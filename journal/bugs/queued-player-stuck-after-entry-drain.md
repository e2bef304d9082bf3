# A queued ffmpeg stayed queued after its entry relay was drained

**Found by:** a model testing the clients.

**How it showed:** 3 or 4 of 120 players that retry at the URL of their last redirect stayed queued with `hops=3`, while newcomers were admitted. 547cd82 did the same.

**Cause:** Only the relay that `entry` names reset `hops`. With that one unusable, each lost race for a vacancy left a higher count in the URL.

**Fix:** A relay that gets the same URL twice from one player takes it for a retry, resets the count, and becomes the entry relay.

**Cost:** A hash for 30 s of each join that another relay has redirected, up to 100,000.

**Tests:** `TestPlayerWhoseEntryRelayHasLeftIsRedirectedAgain` and `test/faults/hls/queued-player-stuck-after-entry-drain.py` failed without the fix.
