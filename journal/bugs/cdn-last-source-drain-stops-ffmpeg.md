# The drain of the CDN's last source ended ffmpeg

**Found by:** a model testing the HLS fixes.

**How it showed:** The CDN answered 502 to every playlist request for 3 s, and ffmpeg exited.

**Cause:** A draining relay looked for another source by refusing playlists, and ffmpeg does not retry a reload.

**Fix:** The relay requests a name of its own through the CDN, and refuses only that. A 200 proves another source that can list the stream.
The directory cannot tell, since it does not know an idle source. Failing one pull with a reset was rejected by reading: only nginx's recipe would return to the relay.

**Cost:** A draining source makes outbound requests to the CDN's URL, one a second for each pulled stream. If they fail, or the other source is of 547cd82, it refuses playlists for 3 s as before; `TestLastSourceThatCannotReachTheCDNRefusesNoPlaylist` is an expected failure. Only a refusal makes a CDN try an idle source, so without one such a relay could never seal.

**Tests:** `test/faults/hls/cdn-last-source-drain-stops-ffmpeg.py` failed without the fix. `TestDrainingRelayRefusesNoPullWhileItProbesTheCDN` needs the new option.
