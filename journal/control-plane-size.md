# The control plane at the target's size and age

**Problem.** At 40,000 streams `PlanShows` held the directory's mutex for 100 ms twice a second. Each deletion resent a checkpoint of 4.8 MB.
The index never shrank. A flood of unknown names made 800 relays fetch 2.6 Gbit/s of hashes.

## The mutex

`BenchmarkMutexHold` has 40,000 streams on one shard, 800 relays and 100,000 deleted and revoked streams. The guess was that `PlanShows` was
the only long step. With that one in batches, the benchmark found the others:

| Step | Longest hold | Cause | Change |
| --- | --- | --- | --- |
| A whole checkpoint | 379 ms | Two copies of maps with 100,000 entries | Built in batches. Its entries only rise, so a later one does no harm |
| Maintenance | 28 ms, and about 10 ms nearly every time | Two passes over all streams | Batches of 512 |
| Summing reports | 24 ms; the mutex was held for 26 s of 47 in all | Each report was added and its predecessor subtracted | Reports are sorted outside the mutex and merged, so an unchanged stream costs no lookup |
| Applying shows | 17 ms | 2,000 changes in one command | 512 |
| A stream's page | 11 ms | A linear search at each relay | A binary search of the sorted report |

A set of changed streams was considered for `PlanShows`. When both origins fail, all streams change at once, so it would need batches as well.

After that, 6 to 11 of 180,000 holds still exceeded 10 ms. Even a step of a few lookups took 4 ms, so the guess was preemption by the 800 agents, and
the replica got a process and cores of its own. 1 to 7 remained. The thread's CPU time showed that about half were real: when 300 edges expired together, each small
report was subtracted at once, for 10 to 13 ms in all. They now wait for the batches too. What is left is 0 to 5 holds over 10 ms in
seven runs, of up to 20 ms. The longest step used 8.2 ms of CPU; the others were descheduled while they held the mutex.

## Deletions

A deletion must outlive every copy of the recording, and a backup can be of any age.

| Option | Verdict |
| --- | --- |
| Prune after a time, or with retention | A restored backup brings the recordings back silently |
| A marker in the store, copied by repair | Replay would have to wait for a whole comparison after each start, and two old disks know nothing |
| The origins keep all, and the directory the latest 10,000 | Chosen. A checkpoint says which versions it omits, so an origin knows when it lacks some, and refuses replay |

The same span makes a checkpoint of changes: one deletion is sent as one entry. The peer hall sends whole checkpoints, and was usually asked
first, so an origin now waits 1.5 s for the directory.

## The index

Dropping expired entries loses three things: the answer "gone", the fence of old epochs, and the refusal of other bytes under an old key. One entry for
each stream keeps all three, in the existing file format: the oldest index file holds each stream's last expired segment, and everything before that is gone.
The test found that the path for live segments, which skips the index, accepted other bytes under a dropped key.

The comparison at the start of a repair still reads the index of everything that is retained. Resuming from a cursor was not built: either disk may have been replaced.

## Names

| Option | Verdict |
| --- | --- |
| A Bloom filter, or a longer interval | A factor of two or three |
| Reserve the rate | 2.6 Gbit/s taken from viewers, at a stranger's request |
| Changes since a checksum, and a budget for whole lists | Chosen |

For 80 relays, 40,000 streams and 250 changes a second, a source sends 33 KB in each 400 ms, where whole lists would take about 9 MB. The first lists take
6 s at 0.6 MB in each 400 ms; a relay without one allows 1,024 unconfirmed names.
