# Keeping ended problems

A minute after a relay froze for 5 s, nothing named it: the leader listed only active problems. If the relay was a gateway, its timers
fired when it thawed, and it logged that every one of its sellers had stalled.

## Where the record lives

| Option | Result |
| --- | --- |
| Commit incidents and events to the Raft log | Not built. A failure of 600 edges names about 180,000 streams, and sellers' stalls never stop. They would compete with epochs for commits, enlarge every snapshot, and wait for all replicas to be upgraded |
| Every replica copies from every other | Rejected on paper. A stream keeps 8 events of one message, so a ninth would be evicted and copied back for ever |
| Followers copy from the leader twice a second, with a cursor | Chosen. It loses at most the last half second, and everything only if all replicas restart together |

A new leader resumes the active incidents that it has copied. It ends those that it has not seen for itself within 5 s.

## Who was touched

The leader's totals drop a node's streams when its lease expires, which is the moment at which the problem starts. It now keeps the last
list beside them. The list is immutable, so the directory's mutex is held only to take a pointer.

## Whose silence it was

A lease of 3 s misses a shorter freeze, and cannot tell a freeze from a partition. Each node therefore checks four times a second that it has run, and reports a
gap of over a second. The gateway and the encoder's timer use no shared signal: either could run before the monitor after a thaw. Each judges by its own lateness.
