# A draining source refused the CDN after its other source had died

**Found by:** a model testing the latest fixes.

**How it showed:** A basic player kept the relay from sealing. After the other source was killed, the CDN's audience got 502.

**Cause:** The relay stopped probing once another source had answered.

**Fix:** It probes until it seals, and serves again after a server error. For inconclusive probes, see `cdn-outage-ends-probes-in-drain.md`.

**Cost:** One probe a second for each stream until the seal. The CDN may get 502 until the next one.

**Tests:** `TestDrainingSourceServesAgainAfterTheOtherFails`, `hls/cdn-other-source-killed-in-drain.py`.
