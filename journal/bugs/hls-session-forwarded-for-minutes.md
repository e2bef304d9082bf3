# An HLS session was forwarded for minutes

**Found by:** a model reading the traces of the deterministic simulation.

**How it showed:** A full relay redirected each of a session's segments to a third relay, so the session depended on three.

**Cause:** The holder never learned that the relay which it listed had no capacity.

**Fix:** A segment's URL names the relay that listed it. After 10 s, the forwarding relay redirects one request there, and the holder places the session anew.

**Cost:** 11 bytes in each URI of another relay, which 547cd82 ignores. One more redirect. Speed not measured.

**Tests:** `TestForwardedSessionIsSentBackToItsHolder` failed without the fix. Seeds 0 to 99 passed.
