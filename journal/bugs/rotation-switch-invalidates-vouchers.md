# The step `switch` invalidated vouchers

**Found by:** a model testing the operator's tools.

**How it showed:** An HLS session from before a revocation could no longer fail over.

**Cause:** A relay had only the signing key's voucher secret.

**Fix:** During a rotation it has both.

**Cost:** An optional field.

**Tests:** `TestVoucherOutlastsRotationUntilRetire`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/rotation-switch-invalidates-vouchers.py`.
