# Sellers on a phone's uplink

## Problem

`phone-sellers` had 9,140 missed segments and a reach of 0.50. The publisher kept CUBIC, never sent less, and took its own slow uplink for a slow
gateway, so it reconnected and sent the same segment again.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| What measures the uplink? | The kernel's delivery rate; a new status field with bytes; the `received` count of the statuses | The count. It needs no system call, works on any platform and with gateways of 0001eadc, and runs in the deterministic simulator |
| How does a seller learn that more fits? | Send the higher rendition and see; padding | Padding. A failed trial leaves segments that must be stored over the same narrow uplink, and costs two epochs. Gateways have always skipped unknown records, at up to four times the bitrate. Only padding was built |
| When does a drop take effect? | At the next keyframe; once the next epoch is admitted | Once admitted. That costs up to three round trips, but a refusal cannot take the show off the air, and a stall that ends meanwhile cancels the drop |
| Where does a show start? | Always with every rendition; always low; low from 150 ms on | The last. At 220 ms and 2% loss, CUBIC needs about 10 s for one segment of the whole ladder |

## Steps

Real processes on 4 cores of a shared machine, one run each. Every row includes those above it.

| Step | Sellers | Seed | Reach | Goodput | Ack p99, s | Missed by sellers' class: Wi-Fi, LTE, poor | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| BBR, drops, probes, and skipping at a backlog of 2 s | BBR | 507 | 0.994 | 0.882 | 1.98 | 0, 0, 1.2% | Passed |
| | CUBIC | 507 | 0.931 | 0.580 | 22.7 | 0.01%, 1.4%, 33% | |
| Segments wait in the buffer, not in the socket | BBR | 1 | 0.991 | 0.871 | 2.37 | 0.24%, 0, 1.3% | Failed: 18 misses |
| | CUBIC | 507 | 0.952 | 0.589 | 23.7 | 0.1%, 1.7%, 21% | |
| Probes grow by 30% a second, not 50% | CUBIC | 1 | 0.948 | 0.528 | 28.4 | 0.1%, 1.5%, 17% | |
| BBR is restarted | BBR | 1 | 0.995 | 0.908 | 1.41 | 0, 0, 0 | Passed |
| | BBR | 2 | 0.995 | 0.995 | 1.23 | 0, 0, 1.2% | Passed |
| Resends wait for 3 s without a backlog, and a relapse backs off twice | CUBIC | 1 | 0.958 | 0.538 | 30 | 0, 1.4%, 12% | |

The first step was not taken apart. An earlier prototype of BBR alone left 3,681 misses. The final runs are in [the performance page](earlier-measurements.md#phones-as-sellers).

## Wrong guesses

- **BBR is enough on a good path.** The 18 misses were Wi-Fi sellers that delivered almost nothing for up to 3 s. In `TCP_INFO`, one loss at the end of a chunk took the pacing rate
  from 41 Mbit/s to 165 kbit/s, and it needed 2.3 s to pass the bitrate again. The first run passed only because such stalls still caused a reconnection.
- **Skipping when a segment starts is early enough.** On the poor paths about as many segments were sent and arrived late as were skipped, since a stall comes after the decision.
- **CUBIC carries 0.5 Mbit/s at 220 ms and 2% loss,** as the usual formula says. Backlogged sellers measured 0.12 to 0.41, about the lowest rendition's 0.4. Those sellers cannot be both on time and
  stored on time, which is the ack p99 of 20 to 30 s, and about 3.5% of the segments are still unacknowledged when the run ends.

## What remains

- A stock HLS player reads the multivariant playlist once, so one that joined while renditions were dropped stayed low. The seller now declares them as `omitted`, and relays list them.
  The previous epoch's ladder was no substitute: a low start has none. Listing one more variant in every session was none either, since its bitrate is not known.
- If the uplink falls during a probe, the drop comes about 2 s later. In the unit test's model that cost 4 segments.
- On a short path the seller first tries another gateway, which repeats a segment and can cost one.
- The backoff of probes is up to 64 s, so a recovered uplink can stay unused for that long. With 32 s, padding took up to 8% of a 2.5 Mbit/s uplink.
