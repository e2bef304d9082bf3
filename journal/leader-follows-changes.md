# The leader's work follows what changed

**Problem.** The next target has 1,600 relays and 100,000 sellers. At half of that, with five replica processes on 8 cores of a busy machine, `BenchmarkFleet` had the
leader's mutex held 71 to 84% of the time. The status took 0.9 to 2.9 s at p99, and an open 0.3 to 1.1 s.

The guess was the sums of the stream reports. The profile put them second. Of about 32 s of CPU under the mutex in 95 s, `PlanShows` took 12, the sums 7, and the status's
count of streams 6. Each made four or five lookups by name for every stream, once or twice a second, although almost no stream had changed.

| Change, each on top of the last | Mutex held: surge, steady, new leader | Status p99 | Open p99 |
| --- | --- | --- | --- |
| Before | 71, 84, 82% | 0.88, 1.05, 2.86 s | 0.31, 0.27, 1.10 s |
| `PlanShows` examines only streams whose record, input or speed has changed, or that wait for a timer. The status counts only those that are not simply live. The simulated parents also began to report subscriptions, which spares the leader a full rebalance | 30, 27, 33% | 0.08, 0.07, 0.05 s | 0.30, 0.19, 0.08 s |
| A node's report keeps a pointer to each stream's total | 23, 19, 25% | 0.05, 0.04, 0.05 s | 0.11, 0.04, 0.05 s |

Each row is one run, at a load average of 50 to 120, so the rows are not alternating measurements. The pointers made the two remaining scans dearer, for the streams with a large
fan-out and the hot ones: 3.6 s in 92. Both now read a set that the sums maintain. That step was not measured by itself.

| Option | Verdict |
| --- | --- |
| Re-examine each settled stream every 10 s, and track no changes | An operator's end would wait that long for its event |
| A log of changed streams in the state | Chosen. A leader that falls behind the log, or gets a snapshot, scans all streams once. A seeded test compares every plan with that of a full scan, and fails if any of three sources of changes is left out |
| The totals under a mutex of their own | Grants, maintenance and shows read them together with the state, so they would take both |
| Totals as a plain map of pointers | An index of a missing name would compile and panic, so the map is behind `Get` |

Outside the mutex, the largest cost is decoding the heartbeats' JSON, at a sixth of the leader's CPU.

At the whole size, with all of these and the bound below, the mutex is still held 36 to 46% of the time; [Performance](../docs/performance.md) has the run. It was not profiled. At half the size
the largest parts left were the sums, the samples of load for each heartbeat, and the encoding of deltas. The first attempts at the whole size ended without a result: one ran out of file descriptors in the benchmark's proxies, and one timed out.

## The whole size

A profile of the steady state at 0.4 of the size showed that the guesses above were half right. Deltas cost nothing, and the largest part under the mutex was not on the list.

| CPU seconds in 20 s | Before | After | Change |
| --- | --- | --- | --- |
| Decoding and sorting heartbeats | 6.6 | 1.7 | Streams that are simply on air are packed in binary. A report with any other field stays in JSON, so a new field cannot be lost |
| `PlanShows`, mostly outside the mutex | 1.9 | 0.3 | It built a map of all streams twice a second. It now compares each origin's report with its previous one |
| Finding hot streams | 0.75 | under 0.1 | It looked up every stream with 10 viewers, five times a second. The sums keep a set of those near the threshold |
| Looking for a slot to rebalance | 0.47 | under 0.1 | No search for a successor unless the holder is above its share |
| Summing reports | 0.7 | 0.9 | None yet; see below |

"After" is from the surge of a later run, on a machine with a load average of 50 to 150. Three more changes were not measured by themselves:

- A snapshot held up Raft while all streams were encoded. It is now encoded in the background from copies of four maps and lists, and compressed.
- Each open of a range scanned all nodes under the mutex. The benchmark's sellers had not asked for ranges, as real ones do; now they do.
- Three fifths of the sums' time was the first touch of each total. A batch now reads them all first, so that the cache misses overlap. A sample of loads reads one cache line for each relay.

| The whole size: surge, steady, new leader | Mutex held | Open p99 | Result |
| --- | --- | --- | --- |
| Before, one run | 40, 36, 46% | 0.45, 0.07, 0.08 s | Fails |
| Without the last change, on 16 cores of a busy machine, of which the replicas had six | 35, 30, 33% | 0.49, 0.24, 0.39 s | Fails |
| All changes, on 24 cores of an idle machine, worst of three | 18, 15, 21% | 0.06, 0.04, 0.05 s | Passes |

The rows differ in their machines, and the last also in [the benchmark's proxies](directory-overload.md#faults-of-the-benchmark), so they do not say how much of the gain is the code's.
On the busy machine a signature took over twice its usual time. What is left under the mutex is mostly the sums, and outside it HTTP/2 and the tokens' signatures.

A second reading of the incremental scans found no wrong answer. It found one leak: a stream that was forgotten during a scan for a new limit could stay in a set.

## A backlog of sellers

In [the third full-size run](full-size-runs.md) the leader changed 79 times once 30,000 sellers waited. `BenchmarkOpenBacklog` reproduces that on one machine: 640 relays, five replicas on two cores,
and 30,000 sellers that give up an attempt after 1.5 s and retry after 1 s. Each open started at once, so thousands of signatures stood before Raft's goroutines.

| Three runs of 30 s each, side by side on other cores | Sellers granted | New terms |
| --- | --- | --- |
| No bound | 161, 54, 143 | 9, 9, 11 |
| At most 256 requests in progress, the newest waiter first | 30,000, 13,787, 605 | 0, 3, 8 |

The bound helps, and **does not end the collapse**. What fills the CPU then was not profiled. The guess is the 12,000 requests a second that are read and abandoned, and the handshakes after each change of leader.
A refusal in place of the wait was rejected by reading: a relay repeats a refused call after its next heartbeat, which is sooner than the seller's timeout. [The directory under overload](directory-overload.md) has the profile and the fix.
