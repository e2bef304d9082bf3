# The lowered join of a fault case was sometimes never admitted

**Found by:** CI.

**How it showed:** `hls/restart-without-directory-lowers-session.py` could not run: after it had filled the relays, its join with `lower=1` got no playlist in 30 s.
With 10 copies of the setup at a time on three cores, 8 of 18 failed.

**Cause:** The case was wrong twice, and passed only if its first join came before the next load hint. A build that logged each term of the decision showed both causes.

1. It filled `central-1` first. The edges' subscriptions then pushed that relay into its reserve, so `edge-1` withheld 57 to 173 kB/s for the viewers that had to leave, and had only 67 kB/s free. The case's viewers ignore handoffs, so that lasted.
2. A newcomer needs the capacity of the mean recent request, so that cheap renditions do not overtake others. The case retried 20 times a second, whatever the hint, and within a second had raised that mean above 67 kB/s.

**Fix:** The case fills `edge-1`, joins, and then fills the others, so the session starts in the same cluster as before. It retries every 2 s. Its trigger, check and timeouts are the same.

Two attempts failed, since they missed the first cause: waiting for an empty queue before the join, and the longer interval alone.

The other cases that fill relays need refusals or an overflow, or add large relays, so neither cause affects them.

**Cost:** None.

**Tests:** The case itself, with and without `TRIGGER=down`.
