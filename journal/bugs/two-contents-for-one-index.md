# A broadcaster that gives each hall other bytes has both shown

**Found by:** the project's list of known limits.

**How it showed:** By design; see `journal/one-content.md`.

**Cause:** Each hall shows a segment without asking the other.

**Fix:** None is possible while live video continues with the halls cut off from each other: neither can know what the other was given. Such a segment is not acked. `refill-keeps-other-bytes.md` closes the case in which one of the two contents had been acked.

**Cost:** None.

**Tests:** `test/faults/storage/split-halls-show-two-contents.py`, an expected failure.
