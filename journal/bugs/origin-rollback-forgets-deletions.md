# Rolling the origins back to 5e76e0c forgot pruned deletions

**Found by:** a model testing the operator's tools.

**How it showed:** After a rollback and another upgrade, a deleted broadcast was listed again, and a restored backup served it.

**Cause:** That release replaces its checkpoint file by the directory's, which has only the latest 10,000 deletions.

**Fix:** An origin writes a second copy, which that release leaves alone, and merges it if the first has been rewritten. During the rollback itself the old release lacks those deletions.

**Cost:** A second write and sync for each checkpoint that has deletions; not measured.

**Tests:** `TestPrunedDeletionsSurviveARollback` failed without the fix. `test/faults/operator/origin-rollback-forgets-deletions.py`. With the fix, each script passed 3 of 3 runs.
