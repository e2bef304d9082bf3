# A show that an operator ended during a restore got no `stream.ended`

**Found by:** a model testing the operator's tools.

**How it showed:** `stream end --revoke` and `delete-recordings` were run as the restored replicas started. Of 36 shows, 20 got no `stream.ended`, and 13 one with epoch 101000.

**Cause:** Both commands need no record of the stream, and so were accepted before its running epoch was adopted. The epoch was then below the fence, and its show never opened.

**Fix:** They get 503 until the adoption has ended, as a plain `stream end` did. No epoch is issued meanwhile, so a revocation loses nothing by the wait.

**Cost:** They wait about 2 s longer, or until an origin reports.

**Tests:** `TestRestoredDirectoryDeniesNoNodeOrStream`; `operator/end-during-restore-misreports-show.py`, which fails without the fix.
