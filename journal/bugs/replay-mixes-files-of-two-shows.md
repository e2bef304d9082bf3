# `vokalo replay` could save files of two shows as one

**Found by:** a model testing the clients, by reading. It was shown by the unit test.

**How it showed:** A show needs several files if its audio format changed. If another show started during the download, the later files came from that one, or failed.

**Cause:** Each file was requested as `latest`.

**Fix:** The relay names the show in `Vokalo-Show`, and the command requests the other files by that ID. A relay of 547cd82 does not, and the first release stored no ID.

**Cost:** None.

**Tests:** `TestReplaySavesEveryFileOrFails` and `TestLatestFileNamesItsShow`.
