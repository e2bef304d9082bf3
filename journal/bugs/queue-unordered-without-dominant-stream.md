# Without a dominant stream the queue had no order

**Found by:** a model testing the core.

**How it showed:** With 12 equal streams, 10 of 12 departures admitted tickets that were 15 s younger than others.

**Cause:** Only a dominant stream's viewers were held to a minimum wait.

**Fix:** The other streams' viewers have a minimum wait among themselves, so a dominant stream still cannot exclude them.

**Cost:** Not measured.

**Tests:** `TestOlderTicketsOfSmallStreamsAreAdmittedFirst`. `test/faults/history/queue-unordered-without-dominant-stream.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
