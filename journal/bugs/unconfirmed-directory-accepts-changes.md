# A directory from an outdated checkpoint confirmed changes

**Found by:** a model testing the operator's tools.

**How it showed:** Revocations, a deletion and a policy exited with 0, and the repeated restore discarded them.

**Cause:** Only grants and heartbeats checked the directory's authority.

**Fix:** Every change but the removal of a node's record checks it, before and while it waits for the origins.

**Cost:** Changes get 503 until the restore's stage of adoption.

**Tests:** `TestUnconfirmedDirectoryRefusesChanges`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/unconfirmed-directory-accepts-changes.py`.
