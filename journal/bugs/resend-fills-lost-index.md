# A resend could fill a lost index with other bytes

**Found by:** the project's list of known issues. A model testing storage found the fault of the first fix.

**How it showed:** A hall with a placeholder for a record that neither hall could read stored whatever a broadcaster sent under that index.

**Cause:** Any record replaced a placeholder, which had no digest to compare with.

**Fix:** The peer's answer to repair carries 32 bits of the damaged record's digest, and the placeholder keeps them. A resend must match them. A placeholder from a peer of 547cd82 has none, and takes any resend.
The first fix let only repair replace a placeholder. That lost unacked segments which the broadcaster still held, since a gateway does not resend to the hall that has reported them stored.

**Cost:** One optional field in repair's answer.

**Tests:** `TestOnlyTheSameBytesFillALostIndex` failed with the first fix, and its first half without any.
