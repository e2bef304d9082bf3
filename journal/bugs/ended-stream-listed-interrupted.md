# A stream that had ended was listed as interrupted during its backfill

**Found by:** a model testing the fixes of a broadcast's end.

**How it showed:** After a cut of its gateway, a stream whose publisher had ended stayed `interrupted` in the admin API until its backfill was stored. A regression of ce7b3d29.

**Cause:** The show [stays open for the backfill](ended-precedes-backfill.md), and the state of a stream without reports was that of its show.

**Fix:** The leader keeps the ended epoch of each such show, and lists its stream as ended.

**Cost:** None.

**Tests:** `TestInterruptedShowIsListedAsEndedDuringItsBackfill`, `directory/ended-stream-listed-interrupted.py`.
