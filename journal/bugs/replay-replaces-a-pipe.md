# `vokalo replay --output` replaced a named pipe with a file

**Found by:** a model testing the operator's tools.

**How it showed:** The command exited with 0, and the pipe's reader got nothing. As root, `--output /dev/null` would have replaced the device.

**Cause:** The download was renamed over the path, whatever was there. It was not synced before the rename either.

**Fix:** A link, pipe or device is written in place, as `vokalo checkpoint` does. A regular file is synced before its rename. For links, see `failed-replay-truncates-linked-file.md`.

**Cost:** One sync for each file. A failed download through a link leaves its target incomplete.

**Tests:** `TestReplayWritesIntoANamedPipe`.
