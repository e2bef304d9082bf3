# A refill kept other bytes with the checksum of the acked ones

**Found by:** a model testing the fixes of storage.

**How it showed:** A hall lost its disk while its peer was down, and got a resend with other bytes of the same CRC-32C. After the refill the halls differed.

**Cause:** Repair compared only digests, which consist of CRCs. The same held for a resend that replaced a damaged record.

**Fix:** Until it has caught up, a hall records for each stream the lowest sequence that a client has written, durably and before the record. Repair fetches those
records from the peer, compares the bytes, and replaces a difference. A hall that has caught up accepts a resend for a damaged record only once the peer has failed to deliver it.
Two simpler designs were rejected. Comparing every unverified record would restart an interrupted refill from the beginning. A range without an upper end would fetch all live
traffic of a long refill again after each reconnect, so the hall asks its peer for each stream's highest segment, above which nothing was acked before the start.

**Cost:** A new file, `NUMBER.v1.client-writes`, which 547cd82 ignores. Until the hall has caught up, a commit with a new stream has one more sync. The segments between a hall's start and its first
connection to the peer are transferred twice, and count as repaired records. A peer of 547cd82 is not compared.

**Tests:** `TestRefillReplacesOtherBytesWithTheSameChecksum` and `TestResendDoesNotReplaceADamagedRecordThatThePeerHas` failed without the fix. `TestOnlyClientWritesUpToThePeerLimitNeedComparison` bounds the cost.
`test/faults/storage/refill-keeps-equal-checksum.py` passed 3 of 3 runs.
