# The segment store

The origin must write about 520 KB per stream and second at the disk's speed, confirm only synced data, and start in
under 2 s with 10 million segments, without memory that grows with them. `docs/internals/storage.md` describes the result.

Except under "On an idle machine", all figures are from one 32-core virtual machine with ext4 on a virtual disk. Other jobs shared it, at load averages
from 3 to 200, and raw appends alone varied from 1,900 to 4,400 MB/s. Compare only neighbouring runs.

## The index

| Option | Verdict |
| --- | --- |
| All keys in memory, a footer per file | 48 bytes an entry is 480 MB at 10 million. Not built |
| One index per sealed file, searched file by file | 10 million full segments are 20,000 files. At full rate a file holds less than one segment of each stream, so per-file ranges do not compress either. Not built |
| bbolt as the index | A copy of a running data directory can tear it, and it bypasses the file system interface that the crash tests need. Not built |
| Sorted runs per sealed file, merged by size | Chosen |

With 1 and 10 million entries there were 5 and 8 runs, a lookup of a stream's highest epoch took 36 and 56 µs, a whole
inventory 0.10 and 0.73 s, and the heap was 1.3 and 1.4 MB. A live segment needs no lookup: the batcher caches one bound
per broadcast, above which no key exists.

Three simplifications removed whole mechanisms:

- Metadata uses reserved indexes of its epoch. The fence is then "the highest key", and repair copies fences and ends
  like segments.
- Index entries are never deleted. An entry is readable if its file exists and is long enough, so retention, a lost file
  and a half-copied file need no index update, and there is no manifest.
- Every start opens a new log file. A torn tail is skipped like any other damage and is never truncated.

## The write path, change by change

| Change | Before | After |
| --- | --- | --- |
| Write buffers on huge pages (raw 64 MiB appends) | 1,251, 1,536, 1,578 MB/s | 3,149, 3,423, 3,637 MB/s |
| Copy and checksum large records in parallel (store alone, 400 in flight) | 2,091, 2,526, 3,357 MB/s beside raw 3,149, 3,423, 3,637 | 2,825, 3,455, 2,342 MB/s beside raw 2,782, 1,920, 2,634 |
| `GOGC` 25 for 100 (whole origin) | The run failed: the origin read nothing for 3 s | 2,414, 2,321, 2,657 MB/s beside raw 2,418, 2,948, 3,000; 14 GB peak |

Huge pages were the largest gain, and they double the baseline too: the earlier roofline of 1,865 MB/s was a limit of
4 KiB pages, not of the disk. The benchmark's raw side uses them.

The parallel copy came from a profile in which one goroutine spent 2.7 of 3 s in `memmove` and CRC-32C. The ratio of
medians rose from 0.74 to 1.07, but the noise is as large as the gain; the profile is the better evidence.

The `GOGC` row is one run each at a load average of 200, so it does not prove that 100 caused the stall. The certain
gain is memory: the heap's limit is 1.25 times the live cache in place of 2 times.

Several writes in flight were not built. One batch fills while the other is written, which already keeps the disk busy
except during the sync.

## Wrong guesses

- The first benchmark gave 0.60 (1,226, 2,171, 2,734 MB/s beside 3,600, 3,598, 3,027), with 35% of the CPU in the
  cutter's copy. That looked like one copy too many. It was page faults: each round started a new origin and was measured
  while its heap was still growing to four seconds of segments. `GOGC` 25 alone did not change that (0.58). The
  benchmark now reports the cold phase by itself and measures the rounds on one warm origin.
- Huge pages for the heap looked like the cure for the cold phase. Touching 1 GiB for the first time ran at 1,211 to
  1,451 MB/s with small pages, and at 12,087, 335 and 226 MB/s with huge ones, presumably depending on whether the host had
  backed them. Not built. A new process on this machine therefore takes about 1,100 MB/s at first.
- An open-loop run at 1,750 MB/s into a cold process lost acknowledgements, most likely because bursts after such stalls
  overflowed the 512 MiB write queue. The benchmark now counts an unacknowledged segment with the time that it waited.

## Acknowledgement latency during backfill

The target is a p99 under 130 ms at 70% load. Alone, the median round meets it and single rounds do not. With backfill it
is marginal, and missed when the peer's reads share the disk. Two changes were tried and reverted. Each ran once, beside
the unchanged program, at 1,470 MB/s; the figures are each round's p99 in ms.

| Change | Unchanged | Changed | Verdict |
| --- | --- | --- | --- |
| Read large records with `O_DIRECT` (refilling from a peer on the same disk) | 143, 188, 152 | 242, 289, 119 | No gain |
| Delay history reads while over 32 MiB wait to be written (serving the peer) | 222, 117, 101 | 159, 118, 244 | No gain, and a third of the backfill rate |

Rounds without any backfill, which neither change affects, varied from 62 to 327 ms in the same runs. Neither was
measured again, since an idle machine shows little for them to gain.

## On an idle machine

Three runs of the benchmark, each with three rounds of each kind:

| Measurement | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Raw append, MB/s | 3,991, 3,850, 3,943 | 3,450, 2,915, 2,852 | 3,497, 3,390, 3,160 |
| Acknowledged ingest, MB/s | 2,832, 2,656, 2,709 | 2,025, 2,173, 2,293 | 2,507, 2,482, 2,628 |
| p99 alone, ms | 56, 48, 64 | 79, 60, 55 | 73, 96, **6,457** |
| p99 serving the peer, ms | 86, 99, 63 | 82, 70, 58 | 91, **6,402**, **6,367** |
| p99 refilling, ms | 71, 70, 68 | 67, 75, 101 | 96, 114, 97 |

The ratio of medians is 0.69 to 0.75, under the target of 0.8. The earlier 0.84 came from a busy machine on which the raw side reached only
2,500 MB/s. The commit interval is not the cause: batches of 4 MiB do not wait for it, and these are all 64 MiB.

Timers around each step of the log writer, in six windows of 2 s at saturation:

| Step | Share of the writer's time |
| --- | --- |
| `pwrite` | 83 to 89% |
| `fdatasync` | 10 to 13% |
| Creating files | 1 to 3% |
| Index and completions | 1 to 2% |
| Waiting for a batch or its copies | under 0.2% |

So the disk is never idle, and the same system calls take longer than in the raw loop. The likely reason, not proved, is memory
bandwidth: the virtual disk is a copy by the host, and the origin and its load generator keep about six cores copying and
encrypting. Two changes were tried, alternately with the unchanged program:

| Variant | Ingest, MB/s |
| --- | --- |
| Unchanged | 3,206, 3,285, 2,710 |
| Log files of 1 GiB in place of 256 MiB | 3,229, 3,217, 2,857 |
| 50 segments in flight per gateway in place of 28 | 2,723, 2,643, 2,562 |

Neither gains. Starting the next write during the sync could gain at most what leaving out the sync does: 2,576, 2,627 and 1,159 MB/s
became 2,616, 2,830 and 1,239. It was not built: for 2 to 8%, a failed write would have to undo two batches, in the code that
acknowledgements rest on.

### A disk with two speeds

The three rounds of 6.4 s were consecutive, and one had no backfill. Their p50 was 260 to 300 ms, the length of the 512 MiB queue, so the
queue was full and dropped segments, which the benchmark counts with the time waited.

Six more runs, on two other machines, sampled `/proc/diskstats`. In each the disk was at times fully busy at about 460 MB/s, mostly
while the used space grew from 8 to 16 GB.

| Run | Raw append, MB/s | Ingest, MB/s | p99 alone, ms | Serving | Refilling |
| --- | --- | --- | --- | --- | --- |
| 4 | 567, 592, 3,362 | 2,722, 2,503, 2,950 | **7,403**, 66, 52 | 107, 172, 81 | 84, 103, 82 |
| 5 | 952, 801, 710 | 2,147, 2,331, 2,223 | **7,517**, 138, 112 | 198, 77, 170 | 262, **5,530**, 127 |
| 6 | 581, 801, 3,664 | 2,764, 2,539, 2,762 | **7,401**, 70, 51 | 99, 86, 66 | 61, 93, 84 |
| 7 | 731, 3,198, 671 | 2,649, 2,985, 2,910 | **7,475**, 56, 54 | 269, **6,503**, 72 | 71, 83, 186 |
| 8 | 3,448, 1,117, 1,143 | 3,153, 2,799, 2,829 | 65, 58, 53 | 184, 72, 66 | 75, 63, 80 |
| 9 | 3,257, 890, 3,172 | 2,643, 2,777, 2,709 | 53, 51, 48 | 66, 58, 59 | 72, 69, 70 |

The four bad first rounds fall at the end of such a period, as far as the times can be matched. The two later ones do not, and are
unexplained, like those of run 3. With medians on both sides the benchmark printed ratios of 2.5 to 4.6 for runs 4 to 8, which mean
nothing. The guess was that a block's first write is slow, so runs 7 to 9 wrote 10 GiB before each measurement. That did not
help, and was reverted. The ratio now uses the best raw round, or the initial probe if every round was under half of it. By that rule
the nine runs give 0.68, 0.63, 0.72, 0.81, 0.91, 0.75, 0.91, 0.82 and 0.83. Three more on a fourth machine, with eight of nine raw
rounds slow, gave 0.88, 0.69 and 0.58.

A control for the memory bandwidth explanation, raw appends beside two copying threads, fell into the slow periods and showed nothing.

### The rounds of several seconds

Sampling `/proc/vmstat` beside `/proc/diskstats` explains the bad rounds that the disk does not. While the heap grows, an 8-core virtual machine serves 220,000 to 260,000 page faults a second.
That is 900 to 1,050 MB/s, and ingest fell to exactly that, with the disk 20 to 35% busy. The backlog then arrives as a burst, which overflowed the 512 MiB queue. `GODEBUG=madvdontneed=0` changed nothing.

| Write queue | Runs | First round's p99, ms | Rounds over 1 s |
| --- | --- | --- | --- |
| 512 MiB | 2, on one machine | 6,102, 7,163 | Both first rounds |
| Two seconds of the ingress | 5, on five machines | 41, 53, 242, 741, 939 | 0 of 45 |

Over all runs, the 512 MiB queue overflowed in 9 of 81 rounds. The larger queue costs no memory for live segments, which the cache holds for four seconds. The stall itself remains; reusing payload buffers would shorten it, and was not built.

On these machines ingest was 0.52 to 0.65 of the disk. The disk does not bind it: in the seconds without page faults it was 70 to 85% busy, at 2,500 to 3,200 MB/s. The simulated gateways share the origin's eight cores;
their share was not measured.

## Repair

Repair is a client of the history protocol, so there is one server and one record encoding. The receiver computes its
spare ingress and sends it with each request, and the sender paces to it below its own live traffic.
Admission stops at 85% and repair fills to 96%.

On a shaped 64 Mbit/s ingress with 607 broadcasters (full), a hall that was down for 5 s copied 3,661 records in 55.7 s,
about 9% of the link. Its queue dropped 3 packets in the whole run. Acknowledgement p99 of untouched segments was 78 ms.

A measured live rate is zero just when a hall returns, while its gateways are reconnecting, so the budget adds each
attaching broadcast's declared rate until a whole window has measured it. The first version of that counted those broadcasts
twice for a window, and a request of 48 records kept the rate of its first instant: a catch-up of 748 records took 25 s in
place of 9 s. The budget now adds only the part of the window that it did not see, and a request is sized to last 250 ms.

A clean end was first meant to be final for its epoch. But a gateway also closes with "ended" when the other hall has
refused a newcomer, who then opens the same epoch again. An end is now recorded only for an attachment that resumed or
carried media, and opening the epoch again puts it back on air. Only an operator's termination fences its own epoch.
