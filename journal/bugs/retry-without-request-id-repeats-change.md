# One command without a request ID took effect repeatedly

**Found by:** a model testing the directory's fixes.

**How it showed:** With both origins partitioned, `stream end` of 547cd82 also ended the next broadcast, and its `sale remove` printed 404.

**Cause:** A committed change that no origin had saved got 503 after 3 s. That CLI retries after 1.5 s or any 5xx, and each attempt got a new ID.

**Fix:** A change whose caller has no ID gets a final 424 with the same error after 1.2 s. A 200 would claim that a restore keeps the change.

**Cost:** A new status code, and a header between replicas. That CLI prints the error and fails, although the change is in force.

**Tests:** `TestUnsavedChangeWithoutIDGetsFinalAnswer`, seen failing without the fix; `directory/previous-cli-repeats-changes.py`, 3 of 3.
