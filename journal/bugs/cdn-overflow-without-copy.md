# Newcomers were sent to a CDN whose sources refuse their stream

**Found by:** a model testing the HLS fixes.

**How it showed:** In a full cluster with links of 12 Mbit/s, 10 to 13 of 16 newcomers to different streams got no segment at the CDN in 20 s.

**Cause:** A source limits first copies to its reserve and `cdnLinkShare`. The relay that answers a join did not know which relays are sources, or whether they can copy the stream.

**Fix:** Owned relays report their capacity for copies, and the streams whose pulls they serve. A relay queues a viewer whose stream is not among those and does not fit, and counts its own offers until the hint has them.
Reporting only refusals was rejected: the script's 16 joins all precede the first pull. A larger `cdnLinkShare` would displace admitted viewers.

**Open:** Within the 2 s of a report, several relays can offer the same capacity to different streams. Those viewers have to join again. `TestRelaysOfferOneCopyToOneStream` is an expected failure. Dividing the capacity among the relays was rejected by reading: a stream that exceeds one share would never be offered.

**Cost:** Optional fields, `copies`, in heartbeats and load hints while a CDN is set: about 11 bytes for each copied stream. With a directory or an owned relay of 547cd82, or hints older than 5 s, every viewer is sent to the CDN as before.

**Tests:** `test/faults/hls/cdn-overflow-without-copy.py` failed without the fix. `internal/relay/hls/cdncopies_test.go` and `TestCDNHintTakesTheCapacityForCopiesFromKnownSources` need the new fields.
