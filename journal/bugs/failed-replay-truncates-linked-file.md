# A failed replay destroyed the file that a link named

**Found by:** a model testing clients.

**How it showed:** `vokalo replay -o LINK` lost its relay and exited with 1. The link's target, an earlier complete download, was now a truncated file.

**Cause:** The fix of `replay-replaces-a-pipe.md` wrote every symbolic link in place. `vokalo checkpoint` did the same.

**Fix:** Both commands follow links, and replace a regular or absent target by a rename. A pipe, a device and a link in `/proc`, such as `/dev/stdout`, are still written in place, since their reader holds the open file.

**Cost:** The target's directory must be writable.

**Tests:** `TestOutputThroughALinkIsReplacedOnlyWhenComplete` and `test/faults/hls/failed-replay-truncates-linked-file.py` failed without the fix. `TestReplayWritesIntoAnOpenDescriptor` covers `/dev/fd`.
