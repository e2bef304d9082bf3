# A replay stalled while the first relay was down

**Found by** a model testing the browser player.

**How it showed.** With two healthy relays configured, it advanced 1 to 19.5 s in 30 s.

**Cause.** Every download began at the first relay, with a timeout of 20 s and a backoff before the next.

**Fix.** Downloads race the relays with a hedge after 1.5 s, and begin at the one that answered last.

**Cost.** A slow relay can cause a second download of a segment.

**Tests.** `player/replay-first-relay-down.mjs`, with each `FAULT`. It needs a browser, so there is no unit test.
