# A restored directory denied running relays and broadcasts

**Found by:** a model testing the operator's tools.

**How it showed:** During a restore, a waiting `node drain` reported a cloud relay with a viewer as sealed. `stream end` and `stream cue` got 404 for a live stream, which stayed on air, and `stream list` was empty.

**Cause:** A restored directory has no records until the nodes register and the origins' broadcasts are adopted, and answered from that state. The CLI takes 404 for a cloud relay as its termination.

**Fix:** An unknown node gets 503 while instances may still be adopted. An unknown or ended stream, and the list, get 503 until the adoption has ended. A revocation or deletion needs no record, and is not delayed.

**Cost:** For a minute after a restore, a mistyped node ID fails only after the CLI's 15 s.

**Tests:** `TestRestoredDirectoryDeniesNoNodeOrStream`, seen failing without the fix; `operator/drain-confirms-cloud-relay-in-restore.py` and `operator/restore-denies-live-stream.py`, 3 of 3 each.
