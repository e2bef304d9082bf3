# A failover just before the end lost the last segments

**Found by:** a model checking clients' histories under faults.

**How it showed:** The resume got 410 with a gap for a cached segment of 0.55 s.

**Cause:** Every resume of an ended broadcast was refused, and a session ended without waiting for a segment that the status had overtaken.

**Fix:** Such a resume is admitted, and a session waits for its last segments as for any hole.

**Cost:** An end after a real gap comes 0.8 s later.

**Tests:** `TestResumeJustBeforeTheEndIsAdmitted`, `TestEndOfAShow`; `history/failover-at-end-loses-last-segments.py`, 3 of 3.
