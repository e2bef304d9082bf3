# Wrong keys or files exited with 1

**Found by:** a model testing the operator's tools.

**How it showed:** systemd restarted the node without limit.

**Cause:** Only `--check` mapped these errors to 78.

**Fix:** A start first loads the keys, the certificate and the provider command. It does not call the provider or check expiry, which must not prevent a start.

**Cost:** The files are read twice.

**Tests:** `TestStartWithAbsentKeysExitsAsBadConfig`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/wrong-settings-exit-status.py`.
