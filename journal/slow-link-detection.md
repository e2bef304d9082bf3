# Noticing a link that is slower than configured

**Problem.** A link can silently lose half its rate. Admission counts configured bytes, so every viewer on it falls behind by half a
second per second, and there is 1.8 s of slack. The relay must notice within about a second, and a false alarm sheds half an edge.

The raw signal is `SIOCOUTQ` about half a second after a write: what the kernel has not had acknowledged.

| Rule | Result |
| --- | --- |
| Over 30% of probes have a backlog | Caught the throttle in `cold-burst.yaml`. In `channel-jump.yaml` a crowd left at once, many without a FIN; 35 to 65% of probes had a backlog, every edge cut its rate, and the run had 88,837 misses and 700 dropped sessions. |
| The same at 15%, counting only backlogs that later shrink, and not those behind a closed receive window | Fixed `channel-jump`. With 40 ms and 0.5% loss on real machines, 320 kB often needs over 500 ms on a healthy path: all four edges cut to 5 to 15% of their rate, and 21 of 144 viewers were admitted. |
| Mean growth of each viewer's undelivered share, over 12% and over 4.5 standard errors | Chosen. |

The wrong guess, twice, was that late means congested. A lossy path is late by about the same amount every second, so its differences
sum to zero whatever the path; only a link that cannot keep up makes the sum grow. Both failures were invisible on loopback.

A slow **inbound** link showed another trap. The edge lost its upstreams and handed its viewers off, as it should. Then, idle, it looked
healthy and empty, drew the whole queue, and failed again. It now cuts its rate after an isolation that cost it most of its viewers, and
refills at 4% a second. The condition keeps a cluster-wide stall, where nobody can move, from cutting every edge.

With that rule `wide-area.yaml` (13 machines, real sizes, 40 ms, 0.5% loss) still had 12 misses. Loss-based congestion control carries
about 5 Mbit/s on such a path, too little to catch up after a failover. Relays now select BBR on paths over 10 ms, and a viewer gives up
on a record that stops half-way after 0.8 s. With both, not measured apart, the run passed: delivery p99 1.07 s, worst 2.65 s.

In a run of `many-edges.yaml` on 20 machines, one machine with viewers lost half its CPU. All eight central relays served a few of those
viewers, took their lateness for their own link, and cut from 140 to as little as 10 Mbit/s; origin reads per segment rose to 91. A
congested access network would do the same. Where viewers are under half of the load, their lateness now counts only while subscribers are late too.

## Own link or one carrier

Growth alone also fired when the path to a quarter of the viewers slowed: the edge cut from 935 to 186 Mbit/s with its own link idle.

| Second condition | Result |
| --- | --- |
| Most viewers are late at once | Rejected on paper: a link that is 20% short drops 20 to 30% of the segments each second, as many as a carrier. |
| Punctual viewers see a longer round trip | Rejected on paper: the relay's own pacing keeps 40 ms queued on a healthy full link. |
| Most viewers have been delayed at some time in the last 4 s | Chosen. A full link drops other viewers' packets each second, and a carrier the same ones. |

Both conditions in the same tick was a wrong guess. In a model with random drops, the growth was over before the union had reached 65%, so its verdict now holds for 4 s.
With that, the carrier case keeps its 935 Mbit/s, and an edge throttled to half cut its limit to 38% within 2 s, with no miss.

One isolation no longer cuts the rate: a partition of 5 s would leave the edge below its capacity for 35 s, and the reserve short for the next failure.

## Restoring the rate

**Problem.** The rate returned after 10 s, at 4% a second, whatever the link did: up to 34 s after a short fault, and during a long one it
overloaded the link again. In one run an edge at a tenth was refilled to 44 of its 30 Mbit/s, and cut a second time.

| Option | Result |
| --- | --- |
| A faster ramp | Rejected on paper: it probes with admitted viewers, who need the reserve when the probe fails. |
| Padding, or probes between relays | Rejected on paper: more bytes on a slow link, and a change of protocol. |
| Write the same bytes at twice the rate, and time their delivery | Chosen. The estimates were 131 to 151 Mbit/s on a link of 150, and mostly 21 to 29 on one of 30. |
| The same, with a pause of 0.4 s to make a burst of parts | Removed. Parts took 0.5 s longer, and a healthy link of 300 Mbit/s measured 167 to 215, which held the rate down. |

Wrong guesses:

- **The first cut is below the link's rate.** It was 59 and 78 Mbit/s on a link of 30, because late viewers leave by themselves before a second cut. A probe now also lowers the rate, as far as that moves nobody.
- **Parts queue as segments do.** Their busy time is the sum of ten waits: 20 to 62 ms over the baseline on a healthy link, and 240 to 550 on a halved one.
  One of two runs was not restored within 15 s, and the other took 14 s. Their time now counts a third. Two runs were then restored after about 5 and 6 s.

`slow-edge.yaml` on one 8-core virtual machine, seeds 207, 1 and 2; times are from the relay's log, to about half a second:

| Link | Full rate again after | Worst delivery | Missed segments |
| --- | --- | --- | --- |
| A tenth, for 20 s | 5.7, 4.2 and 6.4 s | 3.1, 2.9 and 2.9 s in the whole run | 1, 0 and 0 in the whole run |
| Half, for 25 s, with a queue | 2.5, 2.5 and 5.4 s | | |

With the ramp alone, seed 207 missed 10 segments, 2 beyond the allowance, and its worst delivery was 4.8 s; an earlier draft of the scenario passed twice. The scenario's goodput does not tell the two apart
(0.710 and 0.712), so `linkprobe_test.go` is the regression test of the recovery. With 15 streams and no dominant one, the rate returned within 4 to 8 s.
No native viewer on the link at a tenth stayed behind, before or after this change: the cut's handoffs and the clients' own timeouts move them.

[The ledger](ledger.md) later replaced the ramp and the timed bursts by steps that double, removed the cut for lost upstreams, and sampled HLS players too.

**Before that: HLS players on a link at a tenth.** With `players: {parts: 0.3, segments: 0.3, hls_steering: 0.2, hls_plain: 0.2}` in `slow-edge.yaml`, seed 2 passed, and seed 1 had 180 misses
beyond the allowance, one dropped session and a worst delivery of 11.7 s. The only cut was to 92 Mbit/s on a link of 30, and no probe had enough samples while the link was slow.
The likely cause: only native viewers are sampled, so once they have left, nothing cuts again and the HLS players stay. No run without probes was made for comparison.

## Evidence from the link itself

**Problem.** Every condition above looks at viewers. With 80% of them on paths of 2 Mbit/s, a rendition of 2.56 and a seller on CUBIC that stalls and catches up, healthy relays
cut their rates nine times in 45 s, edges of 200 Mbit/s down to 10. No statistic of the viewers tells that from a slow link.

The relay's heartbeats leave by the same link, and their receivers already report the share that met a queue.

| Rule | False cuts in one run of that case |
| --- | --- |
| Viewers alone | 9 |
| Also a queue for 20% of the heartbeats, or none heard for 0.3 s | 9, and 10 in a second run. A wrong guess: a subscriber sends one heartbeat a second, not five, so the second test nearly always held |
| Ten heartbeats a second to three sources while viewers are late; half of them queued, or none for 0.45 s | 0, in both of two runs |

`slow-edge.yaml` passed with the last rule (one run), and its links at a tenth and at half of 300 Mbit/s were cut to 23 and 106. A fair queue would hide a full link from heartbeats, so paths that once kept up and are all behind for 5 s
still cut it. That fallback has only a unit test. The policer's known issue is about raising the rate, and is unchanged.

## A link at a tenth admitted the queue

In the deterministic simulator's case with 40% HLS players, 6 of 32 seeds had a delivery of over 5 s, and one had 3 misses beyond the allowance. The guess had been that HLS players stay too long.
A trace showed newcomers instead. Half of the edge's viewers left by themselves within 2 s, too few were left to cut the rate, and the edge gave their capacity to the queue. The cut came 10 s after the fault.

A relay now takes nobody while viewers are late and its heartbeats meet a queue, unless it has cut its rate. The same 32 seeds then had a worst delivery of 4.2 s, and at most 3 misses in all, each within the allowance.
