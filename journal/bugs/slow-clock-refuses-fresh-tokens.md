# A node with a slow clock refused fresh tokens

**Found by:** a model testing the fixes, by reading.

**How it showed:** With a clock over 60 s slow, a relay or replica answered 401 to every new token, also to `vokalo status`. 547cd82 accepted them. Such a leader also dated a revocation too early, and so missed recent tokens.

**Cause:** The new check of `iat`, and the revocation, used the node's own wall clock.

**Fix:** Both use the later of that and the cluster's time. A relay has its ticket clock. A replica takes the median of the replicas' clocks, and the leader includes the nodes'. The median keeps one fast clock from admitting tokens of the future.

**Cost:** A replica needs about 2 s of samples after its start. If most clocks are slow, fresh tokens are still refused, with an error that names the clock.

**Tests:** `TestRelayWithASlowClockAcceptsFreshTokens`, `TestReplicaWithASlowClockAcceptsAndRevokesFreshTokens`, both seen failing without the fix. No run on real processes, which share one machine's clock.
