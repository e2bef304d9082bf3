# A deletion ended a download normally

**Found by** a model testing HLS and replay, as a lead from reading.

**How it showed.** In a unit test a download whose recording was deleted ended without an error, after 26,266 bytes.

**Cause.** Deleted and expired segments both read as `gone`, which replay skips.

**Fix.** A batch with a `gone` segment lists the epoch again, and fails if nothing of it is left.

**Cost.** One listing for each such batch. Not measured.

**Tests.** `TestDeletionAbortsADownload` failed on the earlier code and passes. It was not run on real processes.
