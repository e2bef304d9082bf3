# A slow replica missed a revocation while another was down

**Found by:** a model testing wrong clocks.

**How it showed:** A replica whose clock was 40 s slow won an election and confirmed `stream end --revoke`, and a fresh unused token stayed valid. As a follower 5 minutes slow, it refused the operator's token.

**Cause:** The lower median of two clocks is the slow one. A new leader has no samples of the nodes' clocks for about 2 s, and a follower never has.

**Fix:** If the two middle clocks are over 2 s apart, a follower takes the leader's if that is later, and a new leader dates a revocation only once the nodes have broken the tie. The upper median was rejected, since one fast clock would then revoke tokens of the future.

**Cost:** In such a tie, a revocation waits until at most 5 s after the election.

**Tests:** `TestEvenSplitOfClocksIsATie` covers only the detection. `storage/slow-replica-misses-revocation.py`, also with `TRIGGER=follower`.
