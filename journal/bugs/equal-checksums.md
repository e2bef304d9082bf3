# Other bytes with the same CRC-32C were reported as stored

**Found by:** a model testing storage, as a lead.

**How it showed:** Two payloads of one size that each end in their own CRC-32C have equal digests. A hall that had the first reported the second as stored.

**Cause:** Equality rested on CRC-32C alone, in the segment's digest and in the record's checksum.

**Fix:** The store compares a repeat with the stored bytes, outside the commit path, and refuses a difference. A stronger digest was rejected: halls of two releases must report equal digests, and stored records verify their headers by it.
That left two such payloads acknowledged if each hall got one of them. A hall now reports an XXH64 of the payloads beside the digest, and the gateway needs both to be equal.
The index has no room for the hash, so a hall caches it for each stream's last 128 segments, and reads the record for a query about any other. SHA-256 was not tried: it would be computed for every byte that an origin stores.
A hall of 547cd82 reports no hash, and is compared by the digest.

**Cost:** One disk read for each repeated segment, at most 8 at a time, one for each queried segment that is not cached, a hash of every stored byte, and 2 KiB for each stream; not measured.

**Tests:** `TestOtherBytesWithTheSameChecksumAreRefused` failed without the first fix. `TestAckNeedsEqualPayloadHashes`, `TestReportsTellApartPayloadsWithTheSameChecksum` and `test/faults/storage/equal-checksums-split-halls.py` show the second.
