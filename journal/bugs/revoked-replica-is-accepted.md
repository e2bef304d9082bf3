# A revoked replica rejoined Raft

**Found by:** a model testing the operator's tools.

**How it showed:** `node revoke --force` of a replaced replica succeeded with no effect.

**Cause:** The check of certificates exempted replicas.

**Fix:** It applies to every role. A replica that the leader knows still cannot be revoked, and its keys still need a rotation.

**Cost:** A running replica whose ID was revoked earlier needs a new ID.

**Tests:** `TestEveryRevocationApplies`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/revoke-confirms-replica.py`.
