# A rotation locked out a cloud relay

**Found by:** a model testing the operator's tools.

**How it showed:** A relay that booted during `switch` could not be drained after `retire`.

**Cause:** Its certificate came from the leader's old authority.

**Fix:** The heartbeat names that authority, and a leader with another one returns a new certificate. It certifies only the enrolled key, so a forged certificate is not renewed. An automatic drain was rejected: it would take every cloud relay out at the leader's restart. A restored directory has no enrolled keys, and renews none.

**Cost:** New optional fields of the heartbeat and its reply.

**Tests:** `TestRenewedCloudCertificateOutlastsRotation`. It calls new code, so it has no run without the fix. Scripts, each passing 3 of 3: `operator/rotation-locks-out-cloud-relay.py`.
