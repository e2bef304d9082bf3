# Refused strangers displaced a stream's history

**Found by:** a model testing access, by reading.

**How it showed:** Five kinds of refusal fill the 32 events.

**Cause:** A full list dropped its oldest event.

**Fix:** It drops the oldest of its most frequent message.

**Cost:** Not measured.

**Tests:** `TestRepeatedEventsDoNotDisplaceSingleOne`. Seen failing without the fix. No run on real processes.
