# A second revocation made a revoked token valid again

**Found by:** a model testing the fixes, by reading.

**How it showed:** Under 547cd82 a stream revoked one token from the future, and then used a later one. After the upgrade, revoking again forgot the first.

**Cause:** The record had one field for a refused future `iat`, and 547cd82 stored two such times: the revocation's and the used token's.

**Fix:** The record and the checkpoint keep both. No third can arise, since such tokens are now refused.

**Cost:** An optional field in each.

**Tests:** `TestSecondRevocationKeepsTheFirstFutureIssueTime`, seen failing without the fix.
