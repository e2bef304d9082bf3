# A directory that was bootstrapped by mistake terminated every cloud relay

**Found by** a model testing the operator's tools.

**How it showed.** It refused both origins, yet barred a running instance and terminated it with its viewer.

**Cause.** An instance without a record counted as an orphan unless the directory had been restored.

**Fix.** The planner leaves such an instance running until the origins have confirmed the directory. The check is in the leader and not in the state machine, so replicas of 547cd82 apply the same commands.

**Cost.** A real orphan costs money until the origins have joined.

**Tests.** `TestUnconfirmedDirectoryLeavesUnrecordedInstancesRunning` failed on the earlier code and passes. `operator/bootstrap-terminates-cloud-relays.py`.
