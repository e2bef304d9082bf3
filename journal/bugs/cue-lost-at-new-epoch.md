# The current cue disappeared at a change of resolution

**Found by:** a model testing ingest.

**How it showed:** The new epoch's first two segments lacked the cue. After a change of leader, all did.

**Cause:** The cue lived in the publisher, and each reopen made a new one.

**Fix:** `Publisher.InheritCues` passes on the current and the unwritten cues, and the encoder calls it for every epoch.

**Cost:** One more method in the Go client.

**Tests:** `TestEachEpochInheritsTheCuesOfThePreviousOne`, `TestInheritedCuesAreNeitherLostNorRepeated`; `ingest/cue-lost-at-new-epoch.py`, 3 of 3 with each trigger.
