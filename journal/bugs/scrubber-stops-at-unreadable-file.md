# One unreadable log file kept the scrubber from every older one

**Found by:** a model testing the core, by reading. It was shown by the unit test.

**How it showed:** With a file that cannot be opened, the pass ended there, and a damaged record in an older file was not found.

**Cause:** Any error other than damage or expiry ended the pass, and the next pass resumed at the same file.

**Fix:** The pass continues, and returns the first such error at its end.

**Cost:** After a transient error, the rest of that file waits for the next pass.

**Tests:** `TestScrubContinuesPastAnUnreadableFile`.
