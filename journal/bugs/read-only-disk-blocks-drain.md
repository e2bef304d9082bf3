# A relay with a read-only disk never finished a drain

**Found by:** a model testing the directory's fixes.

**How it showed:** An empty relay stayed `draining`, and SIGTERM took 60 s.

**Cause:** The seal was withheld until the cached view was replaced or removed. Both fail on a read-only disk, even without a file.

**Fix:** A relay that starts from a read-only cache takes itself for sealed until the directory answers. The seal is withheld only while a restart would serve.

**Cost:** Such a relay admits nobody if it restarts during a directory outage. If its disk is writable again and it restarts without the directory, only its parents' access notice seals it, as for any disk from before the seal.
In three such restarts it admitted none of 231 newcomers. It stayed active for 150 ms after its first parent had connected, in which a resume could be admitted; that was not tried.

**Tests:** `TestSealIsReportedIfUnremovableCacheHasNoView`, seen failing without the fix; `directory/read-only-disk-blocks-drain.py`, 3 of 3, also with `NO_CACHE=1`.
