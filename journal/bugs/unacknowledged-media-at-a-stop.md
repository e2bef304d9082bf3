# Media that only a stopping process has

**Found by:** earlier audits and a rolling upgrade, in which 166 of 169 s of an encoder were stored.

**How it showed:** A relay exited 60 s after SIGTERM with its encoders' last segment, and any backlog, unsent. A broadcaster or a relay that is killed loses its unacknowledged media too.

**Cause:** The only copy is in that process's memory.

**Fix:** After the drain's timeout the relay disconnects its encoders, and exits once what they sent is stored. What an encoder captures until it has reconnected never reaches the cluster, and RTMP has no way to ask for it. For a kill, see [killed-relay-loses-backlog.md](killed-relay-loses-backlog.md).

**Cost:** A relay can take longer than 60 s to stop, while a backlog makes progress, or for 2 minutes if the halls are down.

**Tests:** `TestShutdownStoresWhatAnEncoderHasSent`.
