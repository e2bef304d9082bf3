# A new leader let a duplicate displace a running node

**Found by:** a model testing the directory.

**How it showed:** After an election the waiting duplicate took the ID, and `node drain` sealed it while the first process had viewers.

**Cause:** The check used the last heartbeat of this term, which a new leader lacks. A restored directory lacks the record too.

**Fix:** A node that is alive and not sealed keeps its ID for the first 5 s of a term. In a restore, processes that were never activated register 2.5 s after the others. An equal address was rejected as proof of a restart: a copied configuration has it too.

**Cost:** A node that crashes and restarts during an election activates up to 5 s later.

**Tests:** `TestDuplicateWaitsForFirstLeaseOfNewLeader`, `TestNewProcessRegistersAfterRunningOnesInRestore`. Seen failing without the fix. Scripts, each passing 3 of 3: `directory/duplicate-displaces-at-election.py`.
