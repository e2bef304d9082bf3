# The admin API accepted malformed bodies and IDs

**Found by:** a model testing access; the sale ID by a model testing the directory.

**How it showed:** JSON followed by 70 kB of text got 200. A sale with the ID `..` could not be removed. An answer that failed to encode was an empty 200.

**Cause:** The decoder read one value; paths are cleaned; the encoder's error was dropped.

**Fix:** The body must end after one value. The IDs `.` and `..` are refused, and the client escapes dots so that it can remove a stored one. An encoding error is a 500.

**Cost:** None.

**Tests:** `TestBodyMustBeOneValue`. Seen failing without the fix. Scripts, each passing 3 of 3: `access/small-limit-departures.py`.
