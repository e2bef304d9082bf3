# The archive in object storage

**Problem.** At the target each hall writes 75 TB an hour, and nothing moved it. [Archive](../docs/guides/archive.md) describes the result.

## Where a hall remembers what it has freed

The options were compared by reasoning. Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Upload whole log files behind `store.FileSystem` | The fewest requests. But each hall has other files, so everything is stored twice, and deleting one seller's hour rewrites every object of that hour |
| A state "archived" in the log's index, as first planned | The index stops being derived data. Descriptions, timelines and outlines still need a home once their files are freed, and repair needs a second kind of record |
| Stubs appended to the same log | Retention frees whole files in order, so every stub is copied forward each hour: 720 times in 30 days |
| Punch holes in the log files | Leaves a block of 4 KiB for each segment, 0.6 TB an hour at the target |
| No local state: list the bucket for each request | Nothing to repair. But every listing, date search and clip then waits for the storage, also for a show that is on air |
| **A second store as the catalog, filled only from the bucket** | Crash safety, retention, kept clips, erasure and scrubbing are those of `store.Store`. The log expires as it always has, so repair is unchanged |

One function, `importObject`, writes the catalog. A hall's own upload, its peer's, an interrupted one, a damaged catalog and two lost disks all go through it.
The price is a listing and a read of the table after each upload: six requests for an object of 33 MB, in both halls together.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| An object | One for each rendition: three times the requests, and a segment is no longer stored whole or not at all | Up to 64 whole records. One rendition is a range of it |
| The confirmation | `x-amz-checksum-crc32c` is nearly free, but only the uploader hears it, and a server that lacks it ignores it | The MD5 is in the name, and a listing's ETag confirms it to either hall. It costs 1.9 ns a byte, half of an upload's CPU |
| Who uploads | A lease: the directory would be on the path. One hall: half the rate | A hash of the epoch, and the other hall later. If both do, the content is the same |
| The age for retention | The log file's time: one hall's wrong clock would expire the only copy | The storage's time of the upload, against the cluster's clock |
| When a hall may remove an expired object | Once it has heard the directory since its start, as for the log. There the peer repairs a mistake; here nobody can | Only if it had expired at a reply of the directory whose orders this hall has applied |
| Expiry in listings | By the catalog's files: a rebuilt catalog would list removed objects for a whole retention | The upload's time is in the stub's digest, so the index decides |

**A wrong guess.** A hall with a new disk first refused every listing until it had swept the bucket. A new cluster with a wrong bucket name then had no replay at all, which `hls/archive-keeps-urls.py` found in its first run.
A cluster that has granted no epoch now skips that wait.

**A missed case.** The audit's scenario `archive` found backfills that were never acknowledged. A hall had missed their segments, and its peer had freed them before repair. The hall called them repairable for ever.
It now answers a gateway's query from the catalog too. Holding the peer's log until repair would fill its disk in a long outage, and would not cover a replaced disk.

**A hung bucket.** With the storage paused and 220 players retrying archived segments, each read held one of a relay's 16 slots for 10 s, and a rewind of a live show got 503 in 4 of 5 tries. A hall now lets one read probe a stalled storage, and fails the others at once. That left 1 of 5 failing, from the retries alone, so one stream now gets at most 12 of the slots.

## Ack latency

`make bench-archive ARGS='-link-mbps 1500'`, on a machine and a disk that other work shared. Each cell has the p99 in ms of three rounds, without and with the archive.

| Step | Cores | Without | With | Ratio of medians |
| --- | --- | --- | --- | --- |
| First version | 8 | 73, 53, 53 | 73, 87, 438, and 32 s behind in that round | 1.63 |
| Reads of the log paced to the link's rate | 10 | 60, 56, 52 | 91, 75, 75 | 1.34 |
| Reads with `O_DIRECT` | 10 | 51, 50, 51 | 54, 57, 57 | 1.12 |

The first two rows also differ in their cores. Through the page cache, `pread` took a third of an upload's CPU. [The store's journal](store.md) had found no gain from `O_DIRECT` for repair, on a busier machine.

At 2.5 Gbit/s, 398 MB/s into each hall, all nine rounds failed: the archive fell behind, and in eight the p99 was 0.9 to 18 s. I took the shared disk for the cause, but three rounds with the logs in memory were worse.
The worst rounds uploaded the least, 16 MB/s, so the uploads' own load is not the cause. A hall that is behind frees nothing, and this virtual machine is slow to back [new blocks and pages](store.md#a-disk-with-two-speeds), which would sustain the state.
That was a guess, so the benchmark now prints the CPU, the disk and the pacer's rate of each round.

**On an idle machine** of 32 cores, with `-rounds 1`, alternately before and after repair learned to pause for a full write queue:

| Repair | p99 alone, s | With the archive | Disk writes alone, MB/s | With the archive | Archived, MB/s |
| --- | --- | --- | --- | --- | --- |
| Before | 24.5, 15.8, 22.8 | 23.7, 24.3, 23.9 | 444, 503, 514 | 521, 526, 508 | 43, 45, 34 |
| After | 23.9, 24.2, 23.2 | 23.8, 11.9, 14.5 | 636, 652, 469 | 658, 548, 516 | 54, 119, 55 |

The two halls need 796 MB/s, and the disk was 68 to 99% busy. The halls and the load used 1.7 to 2.4 cores, and SeaweedFS 0.5 to 1.4. So the disk is the limit, with or without an archive, and the pacer rightly holds the uploads back.
Five of the six ratios were under 1.2 and meant nothing, so a round whose p99 exceeds 1 s without the archive is now void.

**With the logs in memory,** at 1 Gbit/s on 4 cores, two rounds failed: p99 167 and 59 ms alone, 335 and 144 ms with the archive, which took 48 and 134 MB/s. In the first, uploads were 4% of the process's CPU profile.
The second traced the pacer's inputs. SeaweedFS used 1.6 cores and the halls 1.7, the halls counted on 2.1 to 3 cores of which they needed 57 to 77%, and the pacer fell to 57 MB/s. The disk's share was under 0.25.
Each hall counts the whole process as its own load, so the benchmark triples it. At 398 MB/s the same costs come to about 9 cores, which fits the earlier failure in memory on 10 cores. That is an extrapolation.

**Not run:** `-directory /dev/shm` at 2.5 Gbit/s on the idle machine, where neither limit applies. Until then a further limit in the archive is not ruled out. No code of the archive was changed for speed.

## Not solved

- Keeping a show whose first objects retention has just removed lists their segments at a hall whose catalog was rebuilt within the retention. They answer 404.
- A hall that returns after more than the retention uploads its old log again, which then lasts for another retention.
- A sweep reads the whole listing: 43,000 pages for a full shard with 30 days. That was not measured at such a size.
