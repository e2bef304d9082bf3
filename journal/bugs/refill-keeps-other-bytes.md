# A refilling hall showed and kept other bytes under an acked index

**Found by:** a model testing storage.

**How it showed:** A broadcaster attached a saved grant and sent new media from index 0. The refilling hall showed it and kept it, and the acked bytes were lost with the other disk.

**Cause:** The hall accepted any index that it lacked, and repair compared only keys.

**Fix:** Until it has caught up, a hall asks its peer for the digests of a stream's last segments at the first open, over a connection of its own. The inventory carries a digest for each range.
Records that a hall wrote before it had caught up are marked by a file, and the peer's copy replaces them if it differs: an ack needs equal bytes, so they cannot have been acked.
While the peer is unreachable the other bytes can still be shown. See also `unverified-hall-replaces-acked-bytes.md`.

**Cost:** In a refilling hall, the first open of a stream waits one round trip, at most 250 ms. The comparison reads the local index twice; not measured. One request type and trailing fields, which 547cd82 is not sent or ignores.

**Tests:** `TestRefillReplacesOtherBytesUnderAnAcknowledgedIndex` and `TestRefillingHallRefusesBytesThatDifferFromThePeers` failed without the fix. `test/faults/storage/refilling-hall-replaces-acked-bytes.py`. With the fix, each script passed 3 of 3 runs.
