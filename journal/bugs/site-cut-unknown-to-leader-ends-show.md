# A cut of the site ended a show whose gateway the leader did not know

**Found by:** a model testing the directory.

**How it showed:** The leader was restarted 3 s into a cut of 45 s, and the webhooks were `started, unhealthy, ended, started`. Shows that had begun in the 4 s before a cut got the same without an election.

**Cause:** The leader held back the window only for streams in the gateway's last report of streams. A new leader has no such report, and a new show is not yet in it.

**Fix:** An origin names the gateway whose link timed out while it had the broadcaster. `stream.unhealthy` stores that name in the show, because the origins drop the broadcast after 30 s. The window does not run while that gateway is silent, for at most 90 s from its last heartbeat or the start of the term.

**Cost:** An optional field in the origins' reports and, from state version 3, in a show. Each election restarts the 90 s. The bug remains while both halls run 547cd82.

**Tests:** `TestShowOutlastsChangesOfLeaderInACutOfItsGateway`, `directory/site-cut-with-election-ends-show.py` and `directory/site-cut-ends-new-show.py`.
