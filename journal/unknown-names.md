# Unknown names, and the load on the origins

## Unknown names

**Problem.** One address asked an edge for 15,000 different unknown names a second, below its rate limit. Each name became a route that
lingered for 3 s at the edge and at a parent, and a subscription at both halls. The edge reached 100% CPU and 450 MB. Deliveries shared a
mutex with the routes, so admitted viewers missed segments, and real cold streams were refused.

| Option | Verdict |
| --- | --- |
| A negative cache with a lifetime | Useless when every name is new, and wrong for up to its lifetime when a sale's stream starts |
| A bound on unconfirmed routes, alone | The flood takes every free position, so a real cold stream cannot be joined |
| Batched lookups that hold no state | Cheaper, but the flood still reaches the origins |
| A list of live names, always pushed | About 100 KB for 40,000 streams, to 600 edges, for a rare event; and a new stream is unknown until it arrives |
| The same list, requested only while 128 routes are unconfirmed | Chosen |

A lingering route stays the cache for a name that is asked repeatedly: it is subscribed, so it learns at once that the stream has started.
The list holds 32-bit hashes rather than a Bloom filter, because two halls' lists merge trivially and a false positive has a chance of 10⁻⁵.
A name that is crafted to collide still meets a bound of 8,192 unconfirmed routes.

| 15,000 names a second, 3,000 viewers, one core | Edge CPU | Edge memory | Parent, origin CPU | Misses | Cold joins |
| --- | --- | --- | --- | --- | --- |
| With the list | 49% | 35 MB | 2%, 1% | 0 | 100 of 100 |
| With the intake budget as well, on a busy machine | 50% | up to 275 MB | 3%, 2% | 0 | 99 of 100 in one run of three |
| With unknown names in the last intake class | 52 to 69% | 38 to 253 MB | | 0 | 100 of 100 in three runs |

In the runs with 250 MB, the generator saturated its own cores and opened thousands of connections without sending their requests. The
bound on idle connections then sets the memory. With TLS the name is not known before the handshake, so only the list applies.

## One segment sent 525 times

In a run with many rate cuts and expired leases, parents refused subscriptions or looked late, and every edge fell back to a direct pull.
Those were bounded by a share of the origin's link, and small segments let hundreds fit. Each new pull was also sent the cache again.
This cause comes from reading the code; the run's records were not kept.

A hall now serves 4 direct pulls for each stream, and sends a cached segment to 8 late ones. `TestOriginLoadDoesNotDependOnTheAudience` has 10 and
60 edges under random refusals, pauses and new tokens, and allows 16 sends per hall for both. An edge that a hall refuses, and that
still gets media on a late path, keeps its viewers: every other edge is in the same position.

The cost: if all of a stream's parents fail together, only 8 edges have it until the directory has moved a slot, about 3 s later.
Naming an edge with a direct pull as the source for the others was not built, because a full edge has no capacity to be a parent.

## A first segment 8 s old

A relay that resumed from a pause read old deliveries from its socket, and dated them from that moment. Heartbeats are in band, so
the link's staleness at a delivery is its time in transit, to within one heartbeat interval. It is now added to the delivery's age.
