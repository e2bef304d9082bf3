# HLS and the CDN served another show of the stream

**Found by:** models testing HLS and the browser player.

**How it showed:** A show that followed another within 0.5 s was appended to its playlist. A new show's CDN URL first answered the previous show's final playlist, and served its segments even if they had been deleted.

**Cause:** Feeds and the CDN's session were kept by stream. Any on-air status continued a feed, and only the next sweep replaced an ended one. A session's ticket named no show, and an ended feed kept its media for as long as anyone requested it.

**Fix:** A feed ends at the status of a later show, and takes only its own show's epochs from the live cache. A request replaces a feed that cannot serve it. A ticket carries the low 16 bits of its first epoch, so any relay ends the playlist of an earlier show's session. An ended feed drops its media after 23 s, the time for which RFC 8216 keeps a listed segment; a relay cannot tell a deletion from another end.

**Cost:** An HLS session does not continue into the next show, whose viewers join again. The ticket's field was unused, and 547cd82 ignores it. Speed not measured.

**Tests:** `TestShowThatFollowsAtOnceHasItsOwnPlaylist`, `TestNextShowAtTheCDNHasNothingOfThePreviousOne` and `TestEndedShowIsNotServedForAsLongAsItIsRequested` failed without the fix. In `test/faults`: `hls/back-to-back-shows.py`, `hls/cdn-next-show-ended.py` and `player/cdn-serves-previous-show.mjs`.
