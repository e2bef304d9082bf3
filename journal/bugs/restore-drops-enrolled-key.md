# After a restore, a rotation did not renew an adopted cloud relay's certificate

**Found by:** a model testing the operator's tools, by reading.

**How it showed:** The adopted instance's record had no `EnrolledKey`, and the leader certifies only that key.

**Cause:** The checkpoint lacked the keys.

**Fix:** The checkpoint has every instance's key, and a restored directory gives it to the record that it creates. Taking the key from the presented certificate would renew a forged one.

**Cost:** An optional field in the checkpoint and the state. Each enrolment makes a new checkpoint, which outdates saved files. An instance that enrolled after the checkpoint, as in the last 0.5 s, must still be drained before the step `retire`.

**Tests:** `TestRestoreKeepsTheEnrolledKey`, which was an expected failure, and now also checks that the enrolment reaches an origin and outlasts two restores.
