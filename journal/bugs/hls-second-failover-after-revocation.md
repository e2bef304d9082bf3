# A stock HLS player that had joined at a revoked node failed over only once

**Found by:** a model testing HLS.

**How it showed:** The player continued at its second holder. When that was killed, the third answered 401.

**Cause:** Its URLs hold only what the revoked node signed, which no other relay can tell from a forgery, and its steering URL is at that node.

**Fix:** A relay that lists such a session requests its steering manifest at the other holders, with a voucher of its own, which they keep. Steering already gave the same voucher to a player that could reach it, so a thief gains nothing.

**Cost:** Two outbound requests for each such session, once for each revocation, and memory for 16,384 to 32,768 vouchers. A holder gets none if the relay cannot reach its resume address or does not trust its certificate, and loses them at a restart.

**Tests:** `test/faults/hls/second-failover-after-revocation.py` failed without the fix. `TestVoucherOutlastsRevocationsOfOtherNodes` covers kept vouchers.
