# The status hid a restore behind its symptoms

**Found by:** a model testing the operator's tools.

**How it showed:** It called running halls down, and sent the operator to replace them.

**Cause:** The first critical problem overwrote the reason.

**Fix:** The stage is the problem `directory_restoring`. Nodes' problems are left out while the directory refuses the nodes.

**Cost:** A new kind of problem.

**Tests:** `TestStatusNamesRestoreInsteadOfItsSymptoms`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/status-omits-restore-stage.py`.
