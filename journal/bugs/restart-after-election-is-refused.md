# A node that restarted around an election was refused until its lease expired

**Found by:** a model testing the directory's fixes.

**How it showed:** In a rolling restart, an origin that followed the leader waited 5 s and got a critical incident.

**Cause:** A new leader reserves each ID for the recorded process, and could not distinguish a restart from a duplicate.

**Fix:** A process locks `boots.v1` in its data directory, and sends the boot IDs of the lock's earlier holders. The leader does not wait for those. The file names its kernel instance and inode, so a copy proves nothing. A first attempt kept it open for writing, which prevented a read-only remount.

**Cost:** A new file and an optional heartbeat field. Without that proof (a reboot, a new or read-only disk, the first start after 547cd82) a node still waits for the rest of a term's first 5 s, and its lease can expire.

**Tests:** `TestRestartDoesNotWaitForFirstLeaseOfNewLeader`, seen failing without the fix; `TestBootLogListsOnlyExitedProcesses`; `directory/restart-after-election-is-refused.py`, 3 of 3.
