# A damaged `raft.db` caused a panic

**Found by:** a model testing the directory, as a lead.

**How it showed:** 3 of 40 corruptions ended the replica with status 2.

**Cause:** bbolt panics at a damaged page, in a goroutine of its own.

**Fix:** The store first reads every page in a read-only open, and turns a panic or fault into an error that says what to do.

**Cost:** One more read of the file at a start; not measured.

**Tests:** `TestCorruptPageIsAnError`. Seen failing without the fix. No run on real processes.
