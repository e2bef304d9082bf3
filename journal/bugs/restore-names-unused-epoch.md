# After a restore, `stream end` named an epoch that never existed

**Found by:** a model testing the operator's tools.

**How it showed:** The command and the webhook said epoch 101000 for epoch 1.

**Cause:** They reported the bound of the fence.

**Fix:** The stream keeps its last used epoch for both.

**Cost:** A field of state version 3.

**Tests:** `TestOperatorEndAfterRestoreNamesTheEpochOnAir`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/restore-names-unused-epoch.py`.
