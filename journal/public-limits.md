# Limits on the public listener

## Problem

The public listener needed limits on connections and request rate. Real traffic looks like abuse: a sale brings
130,000 joins a second, and carrier NAT puts thousands of viewers behind one address.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Connections per address | Rejected. Any value that a NAT address needs is above what harms one edge |
| Refuse new connections once too many are unadmitted | Rejected. Silent connections would then lock out resumes, which have under 2 s |
| Close the oldest connection that has sent no request | Chosen. A real client sends its request within a round trip |
| A map of token buckets per address | Rejected. It grows with the addresses, needs expiry, and takes a lock on every join |
| A fixed table of 16,384 atomic buckets | Chosen. 128 KiB, no allocation; colliding addresses share a bucket |

The first version of the eviction had no minimum age. With a descriptor limit of 20,000 the bound is 1,600, and the accept
loop can run that far ahead of the handlers in a burst of joins, which would have closed real viewers. This was seen in
review, not in a run. Connections younger than 1 s are now never evicted.

## Cost

`go test -bench JoinOverhead ./internal/httpserver`: 0.52 to 0.55 µs and 2 allocations per join (3 runs), on one thread of a shared 32-core virtual machine.
The mutex was not measured under contention.
