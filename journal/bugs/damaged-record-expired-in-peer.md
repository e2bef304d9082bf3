# A damaged record that had expired in the other hall counted as lost

**Found by:** a model testing the fixes of storage, as a lead.

**How it showed:** The hall answered `unknown` for it. After the other hall's disk was replaced, both did, and reported `records_lost`.

**Cause:** Repair ignored the peer's answer `gone`, and never asked about a damaged record that the peer's inventory omitted as expired.

**Fix:** That answer replaces a damaged entry with an expired placeholder. Each comparison also asks for the damaged records below the peer's expired ones.

**Cost:** Each comparison reads the index of the retained records that precede the peer's last expired one.

**Tests:** `TestDamagedRecordThatThePeerHasExpiredIsGone` and `test/faults/storage/damaged-record-expired-in-peer.py` failed without the fix. With it, the script passed 3 of 3 runs.
