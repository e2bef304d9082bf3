# Parts

**Problem.** A segment waited a second to be captured, and up to a second for its turn on a full link. Auctions ask for half a second.

Unless stated, `auction.yaml` ran on one virtual machine with 8 AMD EPYC cores. "The model" is `BenchmarkPartDelay` in `internal/relay/fanout`:
the real worker and limiter in virtual time, on a 300 Mbit/s link. Delay runs from the capture of a part's first frame to its last byte.

## One cache, one checksum

A cache entry is an immutable prefix of a segment, and each part makes a longer one over the same buffer. Viewers of whole segments get the
last. A whole segment crosses a link with its table of parts, about 5 bytes each, so granularity on a link is only an optimisation:
any relay that has a segment can resume a viewer inside it.

A part's checksum covers the segment so far, and the cursor carries it. With a checksum of the part alone, a viewer that moved between two
relays could join two contents or two cuts of one segment, which a broadcaster can cause. Chunks under 80 ms are merged by a rule of the chunks
alone, so that a broadcaster cannot raise the price of a viewer above what admission reserves.

A hall that restarts forgets which parts it showed. Writing that down would cost ten records a second for each stream, and would still lose
the last commit. Both halls and the gateway compare resends in memory instead; `docs/promises.md` states what is left.

## Part length

| | Whole segments | 200 ms | 100 ms |
| --- | --- | --- | --- |
| Model, link 10% used: p50, p99, ms | | 207, 235 | 104, 126 |
| Model, link 92% used | | 319, 519 | 176, 348 |
| `auction`: p50, p99, worst, s | | 0.30, 0.57, 1.28 (one run) | 0.16 to 0.18, 0.36 to 0.49, 1.0 to 1.3 (eight runs) |
| `auction`: goodput | | 0.987 | 0.980 to 0.999 |
| Edge CPU at 150 KB/s, µs per viewer-second: plain, TLS | 33 to 37, 104 to 116 | 75, 144 | 101, 176 |
| The same at MTU 1,500, on another machine | 47 to 52, 115 to 122 | 110, 171 | 172, 247 |
| Fragmented MP4 bytes a second, beyond those at 200 ms | | | 840 |

The default for RTMP, fragmented MP4 and `vokalo publish` is 200 ms. It meets the auction's limits, though with little margin. 100 ms is better for the
viewers who ask for parts, but every seller's chunks would double at the gateways and origins, watched or not, and stored video would grow
by 1.7% at 400 kbit/s. A native broadcaster can send 100 ms, and admission reserves for that. A plain viewer of parts costs twice
as much as one of segments partly because a 30 KB part is too small for a shared pipe.

## Batching

| Send order, 100 ms parts, in the model | p50, p99, worst at 92%, ms | Writes per viewer-second | Worst after a stall of 0.8 s at 86% |
| --- | --- | --- | --- |
| Everything that is due, in one write (commit c62da7b) | 175, 422, 452 | 7.8 | 2,238 |
| One part per write, strictly by arrival (a prototype) | 193, 351, 372 | 10.0 | not run |
| Fixed batches of 200 ms, which equal 200 ms parts | 319, 519, 556 | 5.3 | 1,604 |
| One part per turn while the limiter binds, and otherwise everything (chosen) | 176, 348, 379 | 10.0 | 1,245 |

**Wrong guess:** that a viewer who is behind should always get everything in one write. On a full link the pass then lasts twice the
backlog, and its last viewer waits for all of it. `auction` had a worst delay of 3.1 s that way, at the same goodput (0.988). Batching
saves only CPU, so it applies only while the link is not the limit.

Two rules for catching up failed. Two parts per turn for a newcomer lost ground when a turn brought five. A flag that lasted until the viewer first
had the newest part was cleared while its relay was still fetching, and it then stayed 2 s behind. The rule now compares the age of
a viewer's next part with the mean age of recent writes.

## Streams that nobody watches

1,000 broadcasters with 100 ms chunks and a tenth of the bytes, and one stream watched in whole segments. Cores, median (range) of three alternating runs:

| | Both origins | All relays |
| --- | --- | --- |
| Commit 65937c9 | 0.60 (0.57–0.67) | 0.74 (0.73–0.81) |
| Parts only on demand (chosen) | 0.69 (0.68–0.77) | 0.79 (0.76–0.90) |
| Every chunk forwarded, confirmed and published at once | 0.86 (0.79–0.93) | 0.91 (0.90–1.02) |

The first row lacks other changes too, such as the origin's resource model. On demand costs a cold stream's first viewer up to 200 ms, once:
the request travels with the next batch of chunks. It starts from the last complete keyframe meanwhile. Acks and goodput did not differ.

## Failures

On a link that is 86% used, each 100 ms of a stall takes 700 ms to make up. So p99 through faults depends on how long the whole audience
is stalled, which happens when the paused central relay is also the seller's gateway.

| Change, in order | Stall of the largest stream | p99 in such runs |
| --- | --- | --- |
| The gateway's 700 ms silence timeout | 0.8 s | 0.68 s |
| The gateway confirms each chunk; the broadcaster allows its usual delay and 300 ms | 0.64 s | 0.63 s, 0.66 s |
| The halls continue the open segment, so resends do not cross their links | 0.45 s | 0.38 s, 0.49 s |

A route adds a second source when a part is 300 ms overdue. At first it did so on any link, which would double every parent's load whenever a seller's
uplink stalled; now the link must be late too. A permanent second feed was not built: it halves the parents' capacity, and does not cover the gateway.

## Long paths

`wide-parts.yaml` with 80 ms round trips and 1% loss between all machines first had 370 misses and a p99 of 2.96 s, even before any fault. Only
viewers' sockets selected BBR, and Reno carries about 2 Mbit/s on such a path, less than one stream's ladder. With BBR on long links between nodes, and for
viewers of parts from their first write, it had 4 misses and 1.11 s. The two changes were not measured apart. The 4 were of two viewers,
and their cause was not established. With loss only on the viewers' paths it had no miss and 0.74 s.

## Where the milliseconds go

100 ms parts on full links, in ms:

| Step | p50 | p99 | Source | What would remove it |
| --- | --- | --- | --- | --- |
| Capture of the part | 100 | 100 | | Shorter parts |
| Broadcaster, gateway, origin, parent and edge, with no queue | 5 | 20 | `vokalo watch --parts` on `vokalo up` | Nothing here; real paths add their one-way delay |
| The edge's link, behind a keyframe that is 30% of a second | 55 | 230 | The model gives 76 and 248 at 92%; these edges run at about 86% | Spare capacity, smaller keyframes or periodic intra refresh |
| The parents' links behind the same keyframe, and the four faults | 0 | 15 to 55 | The remainder | A second feed |
| **Measured** | **160** | **365 to 405** in seven of eight runs | | |

The worst part, 1.0 to 1.3 s, is that of a viewer whose relay froze: 0.8 s of silence, a handshake, and catching up on a full link.

On five machines joined by a user-space tunnel, p50 and p99 were alike (0.15 and 0.43 s, with the first send order), but a few viewers were up to 3 s late
for many seconds in one run of two. The tunnel's own connections had full send queues at the time; the cause was not established.

### A paused central relay, again

`auction` failed about half of its runs, and the suspect was a slower failover between parents. A copy with all its cloud relays from the start paused a central relay
nine times, for 2 s. A cell has the range, over those pauses, of the median time between two parts of the sale at the affected relays. One run each, on a busy machine.

| Build | The parent is paused, ms | The gateway is paused, ms | Part delay p99, s |
| --- | --- | --- | --- |
| 5e76e0c | 439 to 498 | 533, 621 | 0.655 |
| f728b73 | 426 to 494 | 455 to 675 | 0.665 |
| The broadcaster omits what the halls hold | 452 to 487 | 445 to 548 | 0.597 |

**Wrong guess:** neither failover had become slower. The broadcaster had its new connection after about 420 ms in every build. It then resent its open segment over an uplink
of four times its bitrate, so the stall depended on where in a segment the pause fell. The gateway dropped those chunks, and now tells the broadcaster not to send them.
The halls also name the segment that they have just completed, whose ack the paused gateway may hold.

A route is judged every 100 ms, which adds 50 ms on average to the 400 ms of a parent's failover. That was not changed.

That design is 8b71d02, and the next commit reverts it. It barely meets the limit of 0.6 s, and with it 8 of 64 seeds with shared links failed, against 5 without.
Those seeds ran before the changes for [nearly full links](nearly-full-links.md), so it deserves another trial.
