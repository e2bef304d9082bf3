# A pipe that had ended superseded a later broadcast

**Found by:** the list of known bugs.

**How it showed:** A pipe ended while its relay could not reach the directory. The seller went on air at another relay, and was superseded when the first relay returned.

**Cause:** Epochs are ordered by their grants, and the pipe got its grant last.

**Fix:** Once its input has ended, a publisher that is still opening states how long it has waited. The halls refuse it if the broadcast on air began in that time. It attaches a late grant after 3 s, so that a broadcaster which waited for the directory too is on air first. Yielding to any broadcast was rejected: a short clip could not take over, nor follow an earlier one.

**Cost:** An optional parameter and field, which 547cd82 ignores. Such an input is stored 3 s later, or fails with an error if it yields. A hall that has restarted takes a resumed broadcast for a new one.

**Tests:** `TestEndedInputSupersedesOnlyAnEarlierBroadcast`; `directory/ended-pipe-takes-over.py`, which fails without the fix.
