# `retire-stream-keys` skipped its guard after a revocation

**Found by:** a model testing the operator's tools.

**How it showed:** Newly issued stream keys were refused.

**Cause:** The guard took a revocation's generation for `retire-certificates`, which alone converts the key directory.

**Fix:** The state tells the two apart, and the command also checks `--keys`.

**Cost:** A field of state version 3.

**Tests:** `TestRevocationDoesNotCountAsRetirementOfCertificates`. It calls new code, so it has no run without the fix. Scripts, each passing 3 of 3: `operator/stream-key-retirement-refuses-new-keys.py`.
