# A confirmed end is reported as a timeout if both halls restart at once

**Found by:** a model testing the fixes of a broadcast's end.

**How it showed:** Viewers had the end, but the webhooks said `input_lost`, and `timeout` 30 s later. It is a race: 3 of 3 runs on 0761ec17, and 1 of 4 later. 547cd82 has it too.

**Cause:** Inferred, not traced: a restarted origin leaves stored ends out of `Report.EndedEpochs` until the stream is opened again.

**Fix:** Open, and not attempted yet.

**Tests:** `directory/end-lost-at-restart-of-halls.py`, an expected failure.
