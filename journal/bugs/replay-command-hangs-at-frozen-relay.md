# `vokalo replay` hung at a frozen relay

**Found by:** a model testing clients.

**How it showed:** With `--relay A,B` and A stopped by SIGSTOP, the command had neither tried B nor failed after 75 s.

**Cause:** Nothing bounded the wait for the response or its body, and a frozen process's kernel answers TCP keepalives.

**Fix:** After 15 s without a byte the command probes the relay with another request. If that gets no answer in 15 s, it tries the next relay, or fails if the body had begun.
A plain deadline was rejected by reading: a relay reads two segments of every epoch before it answers, at its spare rate, which can take minutes.

**Cost:** One request for each 15 s of silence. A download no longer outlasts a pause of its relay of over 30 s.

**Tests:** `TestReplayLeavesAFrozenRelayAndWaitsForASlowOne` and `test/faults/hls/replay-command-hangs-at-frozen-relay.py` failed without the fix.
