# A takeover that renamed a rendition displaced HLS viewers

**Found by:** a model checking clients' histories.

**How it showed:** `360p` became `720p` at ten times the bitrate. The takeover was accepted, and 34 to 36 of 60 players lost their video.

**Cause:** The headroom check moved the viewers of a vanished name to a rendition with no higher bitrate, as native viewers do. An HLS variant keeps its index.

**Fix:** The check takes the higher of the two. Moving HLS variants by bitrate was rejected: a ticket has none, so a relay that starts later would list another rendition.

**Cost:** Such a takeover is also queued if all its viewers are native.

**Tests:** `test/faults/history/renamed-rendition-displaces-hls-viewers.py` failed without the fix.
