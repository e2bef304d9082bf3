# An edit that plays faster than normal lost frames

**Found by:** a model testing ingest, as a case that it had not run. It was shown by the unit test.

**How it showed:** An edit at twice the speed gave half of its pictures, and no error.

**Cause:** The rate was ignored, so the edit's duration selected too little media.

**Fix:** Such a file is refused. AAC cannot be sped up without encoding it again. Lists of several edits at normal speed hold (`TestEditListSelectsAndMovesPictures`).

**Cost:** These files were accepted.

**Tests:** `TestEditThatPlaysFasterIsRefused`.
