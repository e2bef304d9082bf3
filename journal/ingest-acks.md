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
gain coincides with a change of its own. A gateway still spends about 45% in the Go scheduler and its monitor thread, because each arriving chunk wakes a
goroutine. Reading all broadcasters' sockets from one loop on the grid is the next step.

In one run the machine stalled for 6 s, and racing resumes then took much of the CPU. Since then a resume checks no signature at the gateway, a publisher
whose own timer was late first reads its socket, a race ends when the old connection recovers, and repeated stalls double the timeout. Their effect was not measured.

## Known limits

- The allowance for media ahead of real time is per connection, so a broadcaster with a valid token that keeps reconnecting can exceed it.
- In a full shard, a returning seller can be queued once before the origin sees that she replaces her own broadcast.
- The queue for a full origin puts ticket holders before first arrivals, but does not order them by age.
