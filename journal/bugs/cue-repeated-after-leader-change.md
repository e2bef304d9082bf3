# A cue that was retried across a change of leader was posted twice

**Found by:** a model testing ingest.

**How it showed:** The same JSON, retried 1.6 to 2.3 s later at the next leader, was stored under a second ID, so players fired it twice.

**Cause:** Only the leader's memory knew the latest cue. A request ID did not help: another leader answers it with 412, and the caller takes a new one.

**Fix:** A gateway's heartbeats name the ID and hash of the cues in its last five replies. A new leader gives its first cue of a stream that ID if the hash is equal, the broadcaster's connection was sent it, and the gateway found this leader under 6 s ago. Committing cues to the Raft log was rejected: it would not tell whether the gateway had got one.

**Cost:** An optional field of the heartbeat. A deliberate repeat of the current cue in those seconds counts as a retry. Gateways of 547cd82 send no hash.

**Tests:** `TestCueRetryAtANewLeaderGetsTheSameID`, seen failing without the fix; `ingest/cue-repeated-after-leader-change.py`, 3 of 3.
