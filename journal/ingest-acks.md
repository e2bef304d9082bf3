# Ingest and acks

The gateway must ack only what both halls have synced, survive its own failure inside the viewers' 4 s, and cost little
per broadcaster. All runs below were on one shared 32-core VM whose load average was often above 100, once each unless stated.

## Decisions

- **The gateway keeps no media.** It tracks indexes and digests (`acks.go`, pure). The broadcaster has the only resend buffer,
  so every gateway failure is the same event: a resume, after which the new gateway queries the halls.
- **Getting a grant is a request of its own.** A publisher races entry relays. If attaching also issued the epoch, a
  slow loser would supersede the winner. A queued seller also keeps her grant, and costs the directory one commit.
  The price is one more connection per broadcast. The single request was rejected on paper, not built.
- **The resume ticket signs the grant and the declaration.** A resume costs one HMAC at the gateway and cannot raise its bitrate.
- **Status records say what is live.** While a hall is down nothing is acked, and a resume would otherwise resend 3 s of every stream.

## What the seeded simulation found

An unanswered query was repeated every second. With a hall that answers more slowly than that, the queue grew without bound: in
seed 6, 25 of 40 segments were acked long after the faults had ended. A query is now repeated 1 s after a `Missing`, and only after 5 s
without an answer. 3,000 schedules pass.

## A congestion collapse

The first version handed off every broadcaster whenever both links were 550 ms behind, and requested all missing
segments younger than 3 s at once. I had assumed that a handoff is harmless because only a healthy gateway accepts it. But an
edge with a new link always looks healthy, and every move resends up to 3 s. In `hall-faults.yaml` (400 broadcasters, origin links 64% full),
all origins restart at 51 s. The resends made the links late, which caused handoffs, which caused resends, until the run ended.

| Version | Missed beyond the allowance | Ack p99 | Acked share |
| --- | --- | --- | --- |
| First | 3,075 | 12.6 s | 0.844 |
| With the four rules below | 0 | 0.10 s | 0.969 |

The rules (`congestion.go`) were added together, so their separate gains are unknown:

1. Origins report their spare ingress in heartbeats. A late link to a saturated hall causes no handoff.
2. Every requested resend comes from one budget: 60% of that spare ingress, divided by the gateways' live traffic.
3. Repeated offers are spread over 2 to 6 s, and the publisher tries only their one target.
4. A broadcaster that has just escaped a gateway is not urged again for a while. With 10 s, a second fault 8 s after the
   first cost 26 missed segments (origins 80% full). With 4 s it cost none.

With origins at their admission limit and both halls throttled to half for 5 s, delivery p99 was back at 0.02 s within 10 s of the end. At 80%
full, `hall-faults.yaml` breaks no promise, but acks only 0.864 by its end: the spare 16% cannot carry four outages in that time.

A later run with seed 8 was void (the generator stalled for 0.56 s) and acked only 0.939. After the first hall restart, repair copied about 10
segments a second for 10 s. The likely cause is a first repair request that fixes the minimum rate for all its 48 records.

## Gateway faults

`gateway-faults.yaml` kills, pauses, cuts off, throttles and drains the busiest of four gateways, with about three viewers per stream.

| Origin links | Seed | Missed | Worst delivery | Ack p99 |
| --- | --- | --- | --- | --- |
| 64% full, first version | 201 | 0 | 1.66 s | 0.23 s |
| 80% full, holdoff 4 s | 201 | 0 | 1.76 s | 0.43 s |
| 80% full, final | 7 | 0 | 1.34 s | 0.39 s |

The worst delivery, from the end of capture to the viewer, must stay under 3 s. I did not measure arrival at the origin separately.

A run with uplinks of twice the bitrate, with paused, throttled and superseded broadcasters and two gateway faults, also had no violation.

## CPU

2,000 broadcasters for 30 s, bytes divided by 50, in CPU seconds. Joins and the read-back are included. The versions differ by other commits too.

| Version | Gateways | Origins | Load generator |
| --- | --- | --- | --- |
| One write per chunk, free-running timers | 51.3, 53.5 | 58.0, 63.2 | 31.5, 30.1 |
| Link writes and timers on a 25 ms grid | 29.0, 33.6 | 42.7, 46.0 | 28.0, 29.7 |
| Also `alarm` and `rawio` | 35.7, 34.4, 37.8 | 47.0, 45.8, 51.6 | 21.1, 19.4, 21.5 |

The grid adds up to 25 ms to a chunk and again to an ack. `alarm` and `rawio` gained nothing measurable in the gateways, and the generator's
gain coincides with a change of its own. A gateway then still spent about 45% in the Go scheduler and its monitor thread, because each arriving chunk woke a
goroutine.

In one run the machine stalled for 6 s, and racing resumes then took much of the CPU. Since then a resume checks no signature at the gateway, a publisher
whose own timer was late first reads its socket, a race ends when the old connection recovers, and repeated stalls double the timeout. Their effect was not measured.

### Fewer wake-ups

The same load (8 gateways, 8 origins, 300 viewers) on 8 pinned cores, with the grid now at 20 ms. Each row adds one change to the row above, and
the three ran alternately. Four of the nine runs were void, by generator stalls of 0.27 to 0.55 s during the joins.

| Version | Gateways | Origins | Load generator | Ack p99 |
| --- | --- | --- | --- | --- |
| Before | 37.4, 38.2, 37.8 | 58.0, 57.0, 59.0 | 19.8, 20.0, 20.3 | 0.12, 0.18, 0.17 s |
| Broadcasters' sockets polled on the grid; a segment's earlier chunks cause no write | 35.4, 33.4, 34.1 | 61.8, 57.5, 57.8 | 20.1, 19.0, 18.5 | 0.51, 0.16, 0.14 s |
| Commits every 60 ms (was 10), and the batcher sleeps in between | 32.3, 30.4, 33.5 | 42.4, 41.4, 42.2 | 18.8, 18.0, 19.0 | 0.15, 0.17, 0.13 s |

I expected the poller to be the large gain, and it was 9%. The sockets leave the runtime's poller, because that wakes a thread for every packet even
when no goroutine waits. What remains in a gateway is 23% `sendto`, half of it status records, and 28% scheduler. The commit interval
gave origins 29%: every `fdatasync` also wakes the runtime's monitor thread, and causes a write to every gateway.

With 60 broadcasters, ack p99 rose from 0.06 to 0.11 s. Delivery p99, measured in steps of 20 ms, was at most 60 ms in every second before, and at most
40 or 60 ms after, of which a small edge adds up to 20. The median fell by one step, for a reason that I did not trace.

An origin with 200 streams or more also reads its gateways' links on the grid, which batches its writes to parents too. It costs up to 20 ms
of delivery, so an origin with fewer does not. Half of `seller-surge.yaml` (2,000 broadcasters, 7,500 viewers, 4 origins, 35 s):

| Version | Origins | Central relays |
| --- | --- | --- |
| Without | 49.8, 50.5, 50.4 | 29.2, 30.1, 28.9 |
| With | 46.3, 40.4 | 26.3, 26.7 |

Four more runs, two of each version, are left out: the generator stalled for 9 to 26 s while other jobs filled the machine. Of the five
shown, only the last of each row was not void. All processes together took about 4 cores without the change, so the whole scenario is near 8.

Not done: `GOMAXPROCS=1` saved gateways 23% and origins 2% in one run, but a real gateway needs its cores. Polling the origins' reports on the grid
would add 20 ms to every ack. The packets between a broadcaster and its gateway are unchanged: 4 chunks and 3 to 4 status records a second, each with a TCP acknowledgement.

### A burst of connections when both halls fail

`hall-faults.yaml` was void three times in a row at 48.5 s, by stalls of 0.26 to 0.33 s. I first blamed the machine. A profile of that second showed 54% in
the publishers' search for a gateway: all 400 asked every candidate at once, and each refusal started the next. With about 120 ms between a refusal and the next
candidate, the longest stall of a cut with only that fault fell from 0.23 s to 0.08 and 0.11 s, and that of the whole scenario to 0.05 s. `gateway-faults.yaml`
then had a worst delivery of 1.66 s (1.74 s before).

## Limits for a whole stream

The gateway's limits are per connection, so reconnecting renewed them. Origins see every connection, and now keep one set of leaky buckets per stream
(`wire.StreamLimiter`), on their monotonic clocks. Per epoch would not do, since a takeover is as cheap as a reconnect.

- Only the first copy of a segment that would be shown is charged, so resends and backfill cost nothing.
- The excess is stored and acked, but not shown. A refusal would end an honest broadcast after a false alarm.
- Parents merge both halls. If each hall hid every second segment of a stream at twice its rate, their union could be all of them. So a hidden
  segment also delays the next by 90% of its duration, and such a stream is hidden entirely.

## The queue of a full origin

Gateways used to queue first arrivals for a second after any refusal, without asking. That also queued a seller who returned to her own stream,
and ticket holders won by luck. Now every punctual request asks both halls. Each keeps a list of those it refused, ordered by the first arrival that the
gateway derives from the ticket, and holds free capacity for the oldest. The list is soft state: a retry restores its entry. Hints grow with the position,
from 2 s at the head, so held capacity is soon used.

With 1,000 sellers for 604 reservations and sessions of 60 s, 581 to 596 were on air, against 604 without the order (acked share 0.588 against 0.602, one run each).

## A takeover at higher bitrates

It used to pass the origin's admission at any size. It is now admitted up to 90% of the ingress, where newcomers stop at 85%. For relays I found no small
and safe rule. Refusing every increase stops encoders that reopen with a higher declaration. Closing the viewers that no longer fit moves them into the
failover reserve, and does nothing for the parents' links. A correct rule has to reserve the increase along the whole tree before the new epoch is shown.

## Known limits

- A takeover at higher bitrates can overload full relays, as above.
- The stream limit protects viewers. Several connections of one broadcast can still send an origin more than it reserved.
- A returning seller is queued if one hall is full and has restarted since her interruption, because that hall no longer has her reservation.
