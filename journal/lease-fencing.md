# Lease fencing

## Problem

A parent relay can be paused or cut off past its lease, and then carry on as if it still held its streams. An autoscaler
on a paused leader can wake and terminate a node that has refilled. Neither may cost a viewer a segment.

## Prior art

These come from the project's survey of public material; none of the systems was run.

| System | What it does | What we took |
| --- | --- | --- |
| Chubby | The holder attaches a sequencer to requests, and receivers check it. Where they cannot, a lost lock is withheld for up to a minute | The token, checked by origins and parents. Not the delay: the whole budget is 4 s |
| Kleppmann's argument, and Jepsen's etcd 3.4.3 analysis | A holder can pause past its expiry, so checking the lease at the holder is unsafe | No decision about safety reads a clock. Preconditions are checked when a command is applied, not when it is proposed |
| BookKeeper | Fences at the storage nodes | Epochs are fenced at the origins, and one fenced hall stops the old writer's acks |
| Centrifuge, Slicer | Lease partitions and not items; keep the controller off the request path | 256 groups, so 36,000 new streams need no new placement |
| etcd's lessor | A new leader extends all leases | The same, for 5 s. Renewals stay out of the log |
| OvenMediaEngine's origin map | Claims a key if it is free, but renews and deletes without checking the owner | The counter-example: our activations, drains and seals all name an incarnation |

## Decisions

**A holder that cannot renew keeps serving.** A classic lease stops the holder at expiry, which would turn a directory
outage into a video outage. Segments are immutable, so a stale holder is wasteful and never wrong. The lease only
decides when to appoint a successor, and the token decides who wins.

**One token counter for the cluster.** A counter per slot would restart when a hot stream's extra slots are deleted and
created again. When the last extra slot is vacated, the entry leaves the view without a fencing token; edges stop using it
because it is no longer listed.

**Mass silence extends leases.** A bounded rate of moves was the starting design, and it is not enough. A leader that
hears nobody has no successor to move slots to, but it still marks every node as not alive, and the first view after the
partition has no usable relay. In a test with ten relays and a minute of silence followed by a staggered return, the
revision rose by 533 without the rule and by 0 with it.

**Activation is a compare-and-set on the incarnation.** With only a random boot ID, a delayed request from a dead process
displaces its live successor. Removing the comparison shows that at seed 4 of the lease simulation.

**A seal is accepted from an active node too.** A relay can seal itself just before a cancellation of its drain reaches
it. Refusing that seal would leave an active node that admits nobody.

**Loads are sampled.** Sending 800 loads to 800 nodes each second would be 640,000 entries a second. A reply has at most 64.

## What the simulation found

- Seed 402: a lease expired 2 s into a new term. The node was not alive when the term began, so it got no first lease,
  and a delayed command then marked it alive. Raft's ordering excludes that schedule today, but the tracker no longer
  depends on it.
- Seed 9 was a fault in the model, which barred the ID of an owned relay. Only cloud instances are ever barred.

## Commit batching

The target is 36,000 opens in 15 s with p99 under 250 ms. At first the replica wrote whenever a request was waiting, so
the leader and four followers synced their disks continuously. Leaving 10 ms between batches trades latency that we have
for disk syncs and CPU time that origins on the same machine need. Alternating runs of `BenchmarkSellerSurge`, on a
32-core machine that other jobs were using (load average 5 to 229):

| | p50, ms | p99, ms | Maximum, ms | CPU seconds, with all 800 agents |
| --- | --- | --- | --- | --- |
| No interval | 5.6, 8.7, 12.1 | 18, 39, 101 | 57, 76, 181 | 228, 219, 203 |
| 10 ms (chosen) | 10.7, 11.7, 11.4 | 30, 38, 37 | 57, 90, 113 | 163, 180, 145 |

We expected to need a batch request from each gateway as well. One HTTP/2 request and one log entry per open proved
enough, so it was not built. The remaining profile is flat: socket writes and JSON lead.

## The last extra slot

Vacating a hot stream's last extra slot deleted its slots from the view, and the new token with them, so no origin fenced the holder.
A partitioned holder kept its subscriptions at the origins. Vacant slots could stay in the view, but they would need their own limit,
and edges spread over parents whenever a stream has extra slots. Instead the view carries the highest token issued, and a slot that it
lacks is fenced below that. This also lets origins and parents forget such slots (`TestViewWithoutSlotFencesItsLastHolder`).

## Forgetting streams

Stream records grew with every name ever opened. Deleting one alone would issue its epochs again. One cluster-wide counter would need no
records for epochs, but it spends the 32 bits at the cluster's rate of opens and makes every epoch a large number. Expiry by age needs
wall clocks and sets no bound. So above 100,000 records the leader forgets idle ones, and the state keeps the highest forgotten epoch as the floor for all
streams without a record (`TestStreamRecordsAreBoundedAndNoEpochRepeats`). Revocations stay, since the directory does not know when tokens expire.
