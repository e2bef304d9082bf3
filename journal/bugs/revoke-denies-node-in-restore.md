# After a restore, `node revoke` answered 404 for a running relay

**Found by:** a model testing the operator's tools.

**How it showed:** The relay was paused, and had not registered with the restored directory yet.

**Cause:** That endpoint alone did not defer a missing record.

**Fix:** It answers 503 for that minute, as the other node commands do.

**Cost:** None. `--force` still revokes at once.

**Tests:** `TestRestoredDirectoryDeniesNoNodeOrStream`; `operator/revoke-denies-node-in-restore.py`, which fails without the fix.
