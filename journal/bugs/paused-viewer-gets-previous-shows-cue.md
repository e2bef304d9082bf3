# A paused viewer got the previous show's cue in the next show

**Found by:** a model testing the clients.

**How it showed:** A viewer paused, a cue was posted, and the show ended. When the viewer played the next show, the old product card appeared.

**Cause:** Unfired cues are kept at the end, so that they fire while the buffer plays. Nothing removed them, and the next show's timeline made them due.

**Fix:** The player drops them at the first connection after an end. The next status would be too late: through hls.js it can follow the next show's first cue.

**Cost:** None.

**Tests:** `test/faults/player/paused-viewer-gets-previous-shows-cue.mjs` failed without the fix.
