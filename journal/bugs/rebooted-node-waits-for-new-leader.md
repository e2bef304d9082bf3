# A node that rebooted or was upgraded during an election waited 5 s

**Found by:** a model testing the directory's fixes.

**How it showed:** It was activated after the term's first 5 s, and was reported as down meanwhile.

**Cause:** Only `boots.v1` proved that the recorded process had exited, and neither a reboot nor 547cd82 leaves a usable one.

**Fix:** Holding the recorded address is a second proof. The process states that it listens on its `advertise` address and that its host has that IP, and the leader checks that the call comes from there. A copied configuration on another host cannot do both.

**Cost:** An optional field of the heartbeat, and a name lookup. A node behind NAT, or whose name has several addresses, still waits.

**Tests:** `TestRestartAtTheSameAddressNeedsNoBootLog`, seen failing without the fix; `TestOnlyALocalListenerHoldsItsAddress`.
