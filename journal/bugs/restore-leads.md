# Four leads on a restore of the directory

**Found by:** a model testing the operator's tools. It saw the first and third once, and read the others in the code.

**How it showed:**

| Lead | Result |
| --- | --- |
| A show that ended during a restore got no `stream.ended` when the first leader was killed | Fixed by its probable cause; the run was not repeated. An origin sent its previous streams only until its activation, and now repeats them until the adoption has ended |
| `vokalo checkpoint` counted a revoked origin that still answers, so the restored directory waited for it for good | Fixed: it counts as missing |
| An instance that boots during a restore is refused at its enrolment | Intended. Without the record, a launch token that was already spent would work again |
| A restore drops `EnrolledKey`, so a rotation does not renew an adopted instance's certificate | Fixed; see `restore-drops-enrolled-key.md` |

**Cause:** See the table.

**Fix:** See the table.

**Cost:** An optional field of the heartbeat's reply.

**Tests:** `TestOriginRepeatsItsPreviousStreamsUntilTheyAreAdopted`, `TestCheckpointCountsNoRevokedOrigin`, both seen failing without the fix.
