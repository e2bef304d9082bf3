# An abandoned admin request ran later

**Found by:** a model testing storage, and a model testing the directory.

**How it showed:** With a follower paused, one `delete-recordings` also erased the seller's next broadcast, and a confirmed `token` policy returned to `public`.

**Cause:** The first attempt waited in the paused replica's socket. Commands had no identity and no precondition.

**Fix:** A change carries an ID with two counters of the replicated state. The state machine keeps the latest 10,000 changes by target, answers a repeat with the first result, and refuses a request whose target or epoch has changed since. The CLI and the dashboard fetch the ID. For a plain HTTP caller the receiving replica fetches it, and then asks the kernel whether the connection is still open and how long the request has waited.

Rejected on paper: the replica's own applied index as the precondition (a follower lags, so ordinary sequences would be refused); an end that is bounded by an epoch (a change of ladder would make it a silent no-op). A strict check would let a seller block a revocation by opening epochs, so a revocation ignores the opens of its first 3 s.

Cues are not replicated, so the leader orders them in memory. A cue whose answer is lost with the leader is posted again under a new ID. Before state version 3 only the kernel's check applies.

**Cost:** One more round trip for each change, and 10 ms plus two round trips for a caller without an ID. State version 3; the header `Vokalo-Request-Id`; status 412.

**Tests:** `TestDelayedRequestDoesNotUndoLaterChange`, `TestDelayedRequestDoesNotAffectLaterBroadcast`, `TestRequestOfClosedConnectionHasNoEffect`. Seen failing without the fix. Also `TestAbandonedRequestIsDetectedWithoutItsContext`. Scripts, each passing 3 of 3: `directory/abandoned-deletion-runs-later.py`, `directory/abandoned-policy-change-runs-later.py`, `directory/abandoned-http-request-runs-later.py`, `storage/stale-deletion-deletes-later-broadcast.py`, `storage/stale-policy-change-reverts-later-one.py`.
