# A token's `iat` was not checked

**Found by:** a model testing access.

**How it showed:** With a clock 8 hours ahead, or `iat` in milliseconds, a revocation missed old tokens and refused new ones.

**Cause:** No verification had an upper bound, and a revocation rose to the used token's `iat`.

**Fix:** Every token is refused if `iat` is over a minute ahead. At state version 3, a stored revocation that is over an hour ahead is lowered to the present, and the issue time that it had stays refused. A nearer one is left to run out, because lowering it would make other tokens valid. An unused token from a clock that was far ahead cannot be told from a later one, and becomes valid at its `iat`.

**Cost:** A backend whose clock is over a minute ahead gets 401, as the documents say. A new command and checkpoint field.

**Tests:** `TestTokenFromTheFutureIsRefused`. Seen failing without the fix. `TestStoredRevocationFromTheFutureIsLowered`. It calls new code, so it has no run without the fix. Scripts, each passing 3 of 3: `access/future-issue-time.py`.
