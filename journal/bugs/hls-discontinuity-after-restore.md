# After a restore, relays gave a segment different discontinuity numbers

**Found by:** a model testing the operator's tools.

**How it showed:** After a restore of the directory and an encoder's reconnect, a holder had 2 where the redundant variants had 101001.

**Cause:** An input's discontinuity number started at its epoch, which a restore raises by more than a playlist can.

**Fix:** The halls tell such an input the number that continues the previous one's. First tried: 410 from the holder, which passed the script and stopped stock hls.js.

**Cost:** An optional field in the halls' answer and in the session record, `first_discontinuity`, which 547cd82 ignores. A publisher that ignores it keeps the bug.

**Tests:** `TestDiscontinuityNumberContinuesAcrossAJumpOfEpochs`; `TestInputContinuesTheNumbersOfThePreviousOne` failed without the fix. `test/faults/operator/restore-splits-discontinuity-numbers.py`.
