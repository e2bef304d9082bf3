# After the upgrade from 547cd82, a restore revoked a valid stream key

**Found by:** a model testing the operator's tools.

**How it showed:** The upgrade lowered a revocation from the future. A later restore raised it to the time of the restore, which refused the seller's new key.

**Cause:** The origins still ran 547cd82 when they got that change, and dropped every field that it does not know, drains and events too. After their upgrade they reported the current version, and were sent nothing.

**Fix:** The checkpoint has a marker that 547cd82 drops with those fields. An origin reports its absence, and gets a whole checkpoint.

**Cost:** An optional field in the checkpoint and in the report. One whole checkpoint for each origin at its upgrade.

**Tests:** `TestUpgradedOriginGetsTheFieldsOfVersion3`, `TestCheckpointWithoutVersion3FieldsIsCompleted`, both seen failing without the fix; `operator/restore-revokes-later-stream-key.py`, 3 of 3.
