# A publisher behind a firewall was never handed off

**Found by:** a model testing the clients.

**How it showed:** 22 declined handoffs in 25 s of a drain.

**Cause:** Every handoff of a broadcaster named the resume port.

**Fix:** Every second one names the entry port, as for viewers.

**Cost:** Not measured.

**Tests:** `TestEverySecondHandoffNamesTheEntryPort`. `history/blocked-resume-port-blocks-drain.py` failed before the fix, and passed 3 of 3 runs with it.
