# A leader's last half second of incidents and events was lost

**Found by:** the list of known bugs.

**How it showed:** What a leader had recorded since its followers' last poll was missing under the next leader. So were the events of a heartbeat that no leader answered.

**Cause:** Followers copy the journal every 0.5 s, and a node sent each event once.

**Fix:** A node keeps its events until a leader has answered them, and repeats those of its last five heartbeats when the term changes. The leader pushes new incidents to the followers at once, and answers `stream end` only after pushing its event. The next leader ends an incident whose end was lost.

**Cost:** An endpoint between replicas, and the term in the heartbeat's reply. With both followers stalled, `stream end` takes 0.5 s longer. An event is lost only if its node and the leader die within the same 0.5 s.

**Tests:** `TestNodeRepeatsItsLastEventsToANewLeader`, seen failing without the fix. `TestPushedEntryIsAtAMajority` calls new code, so it has no such run.
