# Concurrent takeovers were each granted the same headroom

**Found by:** a model testing the core.

**How it showed:** Six takeovers at higher bitrates within a second left 52 of 300 admitted viewers queued.

**Cause:** Each grant got half of the reported free capacity, with no deduction for the others.

**Fix:** A gateway renews the grant of a takeover that declares a higher total bitrate, and the leader deducts each renewal's headroom from other streams' for 5 s. A first version deducted every grant, with which ordinary reconnects could have kept increases queued. Not deducted: a ladder that raises one rendition without raising the total, the parents' headroom, and a takeover whose renewal the directory does not answer in 200 ms.

**Cost:** One call of the directory for such a takeover. Queued takeovers hold headroom while they retry. Speed not measured.

**Tests:** `TestConcurrentTakeoversShareTheHeadroom`. `test/faults/history/concurrent-takeovers-share-headroom.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
