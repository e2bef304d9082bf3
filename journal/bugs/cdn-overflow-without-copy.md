# Newcomers are sent to a CDN whose sources refuse their stream (open)

**Found by:** a model testing the HLS fixes.

**How it showed:** In a full cluster with links of 12 Mbit/s, 10 to 13 of 16 newcomers to different streams got no segment at the CDN in 20 s.

**Cause:** A source limits first copies to its reserve and `cdnLinkShare`. The relay that answers a join does not know which relays are sources, or whether they can copy the stream.

**Fix:** None was attempted. A larger `cdnLinkShare` would displace admitted viewers. The sources must report their refusals through the directory, which is a change of protocol.

**Tests:** `test/faults/hls/cdn-overflow-without-copy.py` is expected to fail.
