# Other bytes with the same CRC-32C were reported as stored

**Found by:** a model testing storage, as a lead.

**How it showed:** Two payloads of one size that each end in their own CRC-32C have equal digests. A hall that had the first reported the second as stored.

**Cause:** Equality rested on CRC-32C alone, in the segment's digest and in the record's checksum.

**Fix:** The store compares a repeat with the stored bytes, outside the commit path, and refuses a difference. A stronger digest was rejected: halls of two releases must report equal digests, and stored records verify their headers by it.
Still open: the halls compare with each other by that digest, so two such payloads are not told apart if each hall gets only one of them.

**Cost:** One disk read for each repeated segment, at most 8 at a time; not measured.

**Tests:** `TestOtherBytesWithTheSameChecksumAreRefused` failed without the fix.
