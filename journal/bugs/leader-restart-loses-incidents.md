# Restarts erased the incidents and events

**Found by:** a model testing the directory. The restart of all replicas was a known limit.

**How it showed:** A restarted leader that won the election had none, although both followers did.

**Cause:** They were only in memory, and copied only from the leader.

**Fix:** Each replica appends them to `journal.v1`, and a new leader merges its peers' journals before it records problems. A leader without a quorum records none, since a merge would spread its false ones. Continuous copying between all replicas was rejected: displaced events would circulate.

**Cost:** An unsynced file; not measured.

**Tests:** `TestEventsOutlastRestartOfAllReplicas`. Seen failing without the fix. `TestNewLeaderMergesTheJournalOfItsPeer`. It calls new code, so it has no run without the fix. Scripts, each passing 3 of 3: `directory/leader-restart-loses-incidents.py`.
