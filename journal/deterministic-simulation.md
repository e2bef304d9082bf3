# Deterministic simulation

**Problem.** A chaos run takes 85 s on 8 cores and does not repeat. `vokalo plan` repeated, but had its own copy of the relay and delivered no segment.

| Decision | Other option | Why |
| --- | --- | --- |
| Drive pure cores from an event queue | `testing/synctest` around the real goroutines | It fixes time but not the order of goroutines, so a seed would not repeat. Not built. |
| Real payload bytes, at `byte_divisor` | Sizes without bytes | The judge then checks content, and the parsers run. It costs 1.3 GB of allocation a seed. |
| Model the store and repair | Run them on a virtual file system | They block on files and links. Their own crash tests cover them. This is the largest gap. |
| Invariants as checks inside the simulator | New violations in the judge | Syncs, tokens and reserves are invisible to clients. |
| Mutations through `go build -overlay` | Build tags | No switch in the product. |

The profile is flat and bound by cache misses. A seed with 600 viewers took 2.5 s on an idle core and 8 to 14 s on a busy rented machine. So three
seeds in four have 180 viewers, and the fourth fills the cluster.

## Faults in the product

| Found by | Fault | Fix |
| --- | --- | --- |
| 4 of the first 6 seeds | A gateway panicked when a demand for parts arrived before the broadcaster's admission. | A check for the missing receiver |
| 35 of 300 seeds with a queue and single faults | After a central relay failed, the stall's backlog made a full edge late. A viewer got its whole backlog in its turn, and small groups recovered first. | While the link limits, one segment a turn, and the group with the oldest segment goes first. 3 of 300 were left. |
| The same seeds | A newcomer with parts got two a pass, while a pass of a full link brought ten. | A viewer that is behind the others gets more parts in its turn; a benchmark had found it at the same time |
| The same seeds | Viewers were handed off to the failed relay, which the hints list for 3 s, and stopped reading for 0.7 s. | No optional handoff to a peer that the router does not hear |
| `overload_ends_by_itself`, 2 of 2,400 | After all central relays had been silent, the slots were on full cloud relays, which rejected every subscription. Slots returned at 5 a second, so most streams had no video for up to 100 s. | One slot of each such group returns at 320 a second |
| The same | A relay repeats `upstream_lost` every 0.5 s, and a viewer stopped reading for up to 0.7 s for each, so it never reached the media. | A viewer skips the records that have queued up |
| `drain_incomplete`, 2 of 2,400 | A relay sealed while a partitioned broadcaster still held its connection. It took a `live` status for proof that the broadcaster had moved, but that stays as it was while the origins are unreachable. | It waits for a new segment |
| `drain_incomplete`, 1 of 10,000 | A viewer of an idle stream had vanished, and blocked a drain. Only heartbeats checked for that, and the handoff records replaced them. | Control records check too |

## A relay at 0.003 cores in a full cluster

| Seed | Cause | Fix |
| --- | --- | --- |
| 5762 at `a7ed287`: an edge handed nobody off, and three viewers missed 4 segments | The estimate of the load was 99% of the quota, since no measurement exceeds the quota. Late writes should have lowered the capacity, but `minGrantedCores` (0.02) was above the quota. | That minimum does not apply while the quota is used up. With only this change the seed passes, and shedding starts after 2.2 s. A relay with a used-up quota now also sheds from an estimate of 90%. |
| 1938 at `a399142`: 106 misses after the hot stream's gateway starved | The drawn central relay was already the broadcaster's last fallback, and stayed last. It resumed at a full edge. | The central relay goes first, also in an overload handoff. With that order forced during this fault, the seed passes. |

The first guesses, a tick that never ran and a broadcaster that left too slowly, were not the causes.

For more examples, `replaceFault` was changed to make every fault of a relay a CPU limit of 1 to 5 s, and only seeds of 2 modulo 8 were run.
The rows are from different commits, and the counts are too small to rank them.

| Build | Failed seeds |
| --- | --- |
| Before | 3 of 512 |
| No minimum, and the central relay first | 2 of 1,024 |
| **Also shedding from 90%** | 2 of 1,024 |
| Also handing off broadcasters before viewers; not kept | 1 of 1,024 |

At `53c8838`, seeds 0 to 9,999 pass and all six mutations are detected: refill by seed 19, fencing 6, sealing 7, both halls 6, gap marks 6 and intake 37.
`scenarios/starved.yaml` passed with these fixes in one run of real processes on five machines (seed 202).

**Open.** That kind of fault can still fail a seed after a change to the product.

- In both failures of the bold row, a viewer that stayed got one gap and was then skipped to the newest segment (`repeatedSkipDistance`), so it missed 4 or 5.
  That skip discards segments that could still be on time. A shorter skip would slow the recovery from saturation, and was not tried.
- A viewer does not leave a relay that sends whole records late, since its lag counts only the time within records. Moving after an `unavailable` gap was not tried.
- A starved relay's tick waited up to 3 s behind its other events. The model runs them strictly in order, which may be harsher than Go's scheduler; that was not checked.
- In one failure of the second row, a starved gateway knew of its overload after 0.2 s, but its broadcasters left by their own timeout after 1 s. Three viewers got a segment late.

## False alarms

| Symptom | Cause | Change |
| --- | --- | --- |
| Drains of 10 to 28 s in a full cluster | A drain waits for capacity, by design | Seeds with single faults kill instead while the queue stands |
| Newcomers missed segments with TLS | At `byte_divisor` 50 a handshake is larger than a segment | 20 for those seeds |
| A slow viewer never completed a handoff | The model queued its new connection behind the old one, and rate-limited the response's head | A queue per connection, with a burst |
| A drain took 11 s, with 10 s allowed | A slow viewer of parts was 11 s behind, and so was its handoff record. Promise 5 has no deadline. | Seeds allow 20 s |
| Silence timeouts on a healthy edge | With 100 viewers an edge, a segment takes 17 ms of the link, so writes could overflow a 50 ms queue | 100 ms in seeds. An edge that small may see this in reality. |
| `drain_incomplete` for a stalled or partitioned client | Its connection had ended earlier, and it had not noticed | The simulator records that end before a removal |
| The same for a broadcaster that two faults had cut off for 16 s | Promise 5 counts it as gone | Likewise |
| `reserve_is_refilled_first` when a relay returned | Newcomers got the surplus while the refill was under way | The check allows 5 s for handoffs |
| The same during a drain of a full cluster | The drain kept moving viewers into the reserves | Not checked during an operator's drain |
| `intake_gets_what_is_left` at a wait of 264 ms | The first limit, 250 ms, was arbitrary | The link staleness limit, 550 ms |
| A viewer of parts "never received" its first segment | On a relay that has to fetch the stream, it starts at the next keyframe | The judge owes it the segments that begin after its admission |

## One wiring

The simulator had its own copy of the relay's wiring, and ran HLS players as native ones. Both now run `relay/wiring`, and the simulated
viewers send real HTTP/1.1 and HTTP/2 bytes. A join therefore had to stop blocking: `edge.AdmitJoin` returns what it waits for. A seed went from 5.3 to about 9 s.

The first seeds with HLS showed:

| Symptom | Cause | Change |
| --- | --- | --- |
| Players failed over in every stall of a stream | A blocked reload was silent for 6 s, and a scenario's player allows 1.5 s | In the relay |
| An abandoned segment of parts had no gap mark | Only for a payload that is not fMP4 | In the relay |
| A segment repeated or skipped at a failover | A payload that is not fMP4 is numbered by its capture time. If a new epoch begins within the same second, a relay that has listed the old one stays one ahead of a relay that has not | In the relay. Seeds with HLS still have no takeover |
| A drain took 21 s | 8 s of steering, and 12 s until an idle session is removed | Seeds with HLS allow 30 s |
| The ledger lacked one HLS viewer for a moment | A relay frees a reservation 300 ms after a cancelled request | The check takes the highest of three samples |

With HLS players in every kind of seed but those with a restore, about one in five of 120 seeds failed. They were [fixed later](hls-failover.md).

| Kind of seed | Fault |
| --- | --- |
| Queue | A newcomer whose segments are at a cloud relay that is being filled gets its first five or so segments 4 to 5.5 s after capture |
| Queue | Twice, a cloud relay's HLS viewers received a higher rate than its ledger held for them. The cause is unknown |
| Any | A newcomer to a small stream loses its session if its relay dies before the first segment: the next relay must pull the stream, and its playlist starts too late. Seeds therefore set `IsLongTailNative` |
| Restores | Seeds 1, 49, 133, 181 and 193 fail with `unmarked_gap` if `HasHLS` includes them. The cause is unknown |
| Shared links | During a fault of the site's link, a player's position leaves the playlist and its session ends |
| Overlapping faults | After a stall, two relays numbered a synthetic stream differently. [Fixed since](hls-playlists.md#two-faults-from-the-simulator) |

## The cost of a seed

The profile of six seeds is flat: no function has over 5%, the event heap 2%, checksums 2%, and allocation with collection about 12%. Nothing is formatted without a trace.
On one core a plain seed takes 2 to 7 s, one with a queue 15 to 20 s, and one with shared links 35 s.

| Change | CPU time, on a machine with other load |
| --- | --- |
| **A process for each worker, with `GOMAXPROCS=1`** | Seeds 5 to 35 on 8 cores: 351 and 303 s in one process, 283 and 265 s with a process for each seed. Wall time 72 and 63 s, against 52 and 43 s |
| `GOGC` of 1,000 or 1,600 instead of 400 | No difference beyond the noise; 100 is 13 to 22% slower |
| Transparent huge pages for the heap | 10 to 22% slower in three runs |

The likely cause of the first gain is that a collection in a shared heap turns on the write barrier of every seed. That was not measured.

## Scaling down for `vokalo plan`

| Viewers, edges | `full-scale.yaml`: time, reach, goodput | `flash-sale.yaml`: reach, goodput, node-seconds |
| --- | --- | --- |
| 15,000, 100 | 76 to 92 s, 0.953, 0.987 | 0.970, 0.982, 3,045 |
| **8,000, 60** | 42 s, 0.947, 0.981 | 0.965, 0.982, 3,176 |
| 5,000, 40 | 64 s, 0.829, 0.839, with 63,017 misses; the cause was not examined | 0.955, 0.975, 3,671 |

The rows are from different commits and machines. The earlier model took 9 s, and was as close on `flash-sale.yaml`, but ignored most faults.

## Rare failures without shared links

At `00b43c5`, 2 of 610 seeds from 1,300 failed, both with a queue and single faults. A scratch build therefore gave such seeds only faults of relays,
with a CPU limit in place of each drain. Its seeds are numbered from 100,000. A second profile of five seeds was as flat as the first.

| Seed | Cause | Change |
| --- | --- | --- |
| 1386, 100370 | After a gateway failed, a segment reached the edges over a second late. Passes shared the full link by their viewers, and one that had caught up went first. One rendition stayed at 4.0 s while another was at 2.8 s | A deadline is at most 1.75 s after the end of capture |
| 100090, 101050 | An HLS newcomer waited up to 1.2 s for each old segment behind late passes, and so stayed late | The same limit |
| 101226 | A relay became a parent 7 ms after it had asked its source for a rewind. It closed that source, and asked the halls from its newest part | A rewind is the cursor until it is answered, for up to `HoleTimeout` |
| 100970, 200258 | A full target answered a handoff with a redirect, which the client took for a refusal. The old relay was cut off or starved, and its next handoff came late or never | The client follows redirects, as a browser does. For overload the target redirects only to hinted reserves |
| 5730 at `ac20e53` | One timeout of 700 ms covered a handoff's whole chain of redirects, with an RSA handshake each. The declined handoff then restarted the silence timeout of a relay that was cut off | Each request has its own timeout, and the silence counts from the handoff record |
| 8770 at `4257bdc` | A relay kept an HLS session's start as a local time. Its ticket clock was set back by 1.1 s, so it upgraded a session that the next relay, going by the ticket, lowered. Why the clock moved was not traced | A claim keeps the time that its ticket states |
| 1690, and by their traces 100418 and 100642 | The judge dropped a relay's fault if it had also targeted a stock encoder, and with it the allowance. The earlier guess for 1106, a capture before the fault, was wrong: the window starts 4 s earlier | In the judge. A drain of such a relay is now checked too |
| 100946 | An HLS player got its segments from the faulty relay through redirects, and was recorded only at the listed one | In the player's record |

Seeds of the scratch build that failed: 4 of 122 at first, 2 of 121 with the judge's fix, 3 of 313 with the deadlines, and 0 of 367 with the rewind, the player's record and redirects for `upstream_lost`.
The counts are too small to rank the changes. On 130 common seeds, the deadlines lowered the segments that arrived after 3.4 s around a starved central relay from 360 to 149.
Around a starved edge they rose from 284 to 541; whether that is more than chance was not examined. No other limit than 1.75 s was tried.

**Open.** An HLS session whose listed relay is full can be forwarded by it for minutes, and so depends on three relays.
In 200258 `repeatedSkipDistance` also discarded a segment that was 1.2 s old.
On one commit between these changes, seed 100 failed `recovery_has_a_budget`: 11 s after a cut of 10 s, broadcasters still timed out and resumed on an ingress that was 90% used. None of them addresses that.

| Commit | Seeds without shared links, besides 0 to 199 | Failed |
| --- | --- | --- |
| `ac20e53` | 819 of 2 modulo 8, up to 6,770 | 5730 |
| `4257bdc` | 402 of 2 modulo 8, up to 9,994, and 33 others | 8770 |
| `822aed9` | 1,660 others, from 2,500 to 4,545 | The three below, which are not fixed |

| Seed | Failure |
| --- | --- |
| 2795, `drain_incomplete` | A drain steered an HLS player to another holder while its broadcast was interrupted. That holder sent no playlist for 15 s, probably for lack of any segment, and the session ended. The player's record still named the drained relay |
| 3473, `unmarked_gap` | An HLS player lost all three holders at a takeover, loaded `index.m3u8` again, and saw no mark before the new epoch. By inference that segment was first in its playlist, where only `EXT-X-DISCONTINUITY-SEQUENCE` shows the change. The scenario's player reads only the segments' tags |
| 3989, `backlog_is_stored` | An operator's deletion stopped a broadcaster that was resending. `checkLoss` means to allow that, but ran 3 ms before the deletion was confirmed |

## Series of earlier commits

All of seeds 0 to 9,999 last passed at 53c8838, which had no shared links. 3 of 1,660 seeds without shared links failed on 822aed9, and 2 of 96 with them on 567d779.
