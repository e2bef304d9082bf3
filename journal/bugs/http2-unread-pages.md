# Unread pages took 11 MiB for each connection

**Found by:** a model testing access and bad input.

**How it showed:** 820 KiB of HTTP/2 requests for `player.js`, with a window of 0, took 1.1 GiB.

**Cause:** Each stream copied the file and kept a goroutine, and a response above 64 KiB was never charged to the intake budget.

**Fix:** Files are shared bodies, and their handler returns at once. That first version passed the script for the wrong reason: 18 connections still took 112 to 159 MiB, and then the charge for their unsent pages stopped all joins. Concurrent first requests each compressed the file, so they now share one compression. A page behind an unread one is charged as it is sent, and pages cannot take the last quarter of the resumes' allowance.

**Cost:** 100 such connections take 15 to 17 MiB. Speed was not measured.

**Tests:** `TestUnreadSharedBodyIsChargedAndNotCopied`, `TestPagesBehindAnUnreadOneAreChargedAsTheyAreSent`; `access/http2-unread-pages.py`, 3 of 3.
