# A relay stalled at each doubling beyond 16,384 descriptors

**Found by:** an earlier benchmark by a model.

**How it showed:** `accept` waited for an RCU grace period.

**Cause:** The table was grown in advance only once.

**Fix:** It is grown in the background to six descriptors for each admitted client.

**Cost:** 8 bytes of kernel memory for each. The stall was not measured again, since this host allows 20,000 descriptors.

**Tests:** `TestDescriptorTableGrowsAheadOfItsUse`.
