# Ordering sooner

## Problem

At full size the median cloud relay was ordered 11 s after the opening (`where-the-time-goes.md`). The forecast continued a burst for 5 s, so the
order followed the ramp instead of leading it. Each second of that is a second of queue for 350,000 viewers.

## Options

- **Earlier forecast.** Growth in each of three consecutive seconds is a surge, and is continued until 15 s after it was noticed. A single jump never qualifies.
- **Wide order.** The same surge is continued for a whole boot time, which orders the quota. The surplus is cancelled 4 s after the ramp. Commit "Order wide at a surge, and cancel the surplus" (fbbce036) has it.

The curve is from the planner itself against a fluid model, in which a relay fills at once. "Queue" is when the boots that end the queue are up, and "rendition" when
98.5% of the demand fits, in seconds from the opening. The shapes are those of `full-scale` and `flash-sale`, and a false alarm: a ramp of 6 s that ends at 75% of the owned capacity.

| Burst continued, s | Surge, s | Cancel after, s | Boots per missing | Spare boots kept | Full: queue | Rendition | Node-s | Flash: queue | Rendition | Node-s | False alarm, node-s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 (before) | none | 8 | 1.2 | no | 52 | 86 | 23,025 | 50 | 74 | 3,008 | 110 |
| 5 | none | 8 | 1.2 | **yes** | 52 | 81 | 23,586 | 50 | 69 | 3,056 | 110 |
| 5 | none | **4** | 1.2 | no | 52 | 86 | 22,832 | 50 | 74 | 2,972 | 70 |
| 5 | **15** | 8 | 1.2 | no | 46 | 80 | 23,642 | 49 | 73 | 3,236 | 322 |
| 5 | **20** | 8 | 1.2 | no | 46 | 80 | 24,069 | 46 | 73 | 3,284 | 500 |
| 5 | **wide** | 8 | 1.2 | no | 46 | 80 | 24,122 | 49 | 73 | 3,397 | 568 |
| 5 | wide | 4 | 1.2 | yes | 46 | 80 | 24,442 | 49 | 67 | 3,352 | 392 |
| 2 | 15 | 4 | 1.2 | no | 46 | 80 | 23,236 | 49 | 73 | 3,080 | 214 |
| 2 | 15 | 4 | 1.2 | yes | 46 | 80 | 23,765 | 46 | 67 | 3,106 | 214 |
| 2 | 15 | 4 | 1.4 | no | 46 | 80 | 24,560 | 46 | 67 | 3,206 | 254 |
| 2 | 15 | 4 | 1.4 | yes | 46 | 74 | 25,213 | 46 | 60 | 3,270 | 254 |

Both orders are placed as soon as three seconds of growth are known, so the wide one gains no time and only costs more.
The old rule for cancelling defeated the spare boots: it kept 1.2 for each instance that was still missing, and so cancelled the spare ones just as only slow boots were left.

`vokalo plan`, one run each, with 1.4 boots per missing instance. Its node-seconds are too high (`docs/guides/scaling.md`), so compare them only within a scenario.

| Scenario | Scaler | Queue ends, s | 98% have their rendition, s | Goodput | Wait p99, s | Node-s |
| --- | --- | --- | --- | --- | --- | --- |
| `full-scale-tenth` | before | 63 | 92 | 0.966 | 45 | 3,035 |
| | earlier; wide | 60; 60 | 85; 85 | 0.982; 0.982 | 42; 42 | 3,114; 3,114 |
| `flash-sale` | before | 55 | 78 | 0.975 | 37 | 3,545 |
| | earlier; wide | 51; 55 | 73; 74 | 0.989; 0.982 | 35; 37 | 3,842; 4,232 |
| `wrong-calendar` | before | 54 | 74 | 0.831 | 42 | 1,761 |
| | earlier; wide | 54; 53 | 74; 74 | 0.829; 0.831 | 42; 42 | 1,747; 1,752 |
| `second-wave` | before | | | 0.818 | 71 | 2,237 |
| | earlier; wide | | | 0.818; 0.834 | 54; 41 | 2,291; 2,393 |
| `announced-sale` | before; earlier | 0 | | 1.023; 1.024 | 0 | 4,265; 4,252 |
| `full-scale` | earlier | 59 | 81 | 0.998 | 40 | 30,816 |

The wide order wins in `second-wave`, and breaks the limit of `flash-sale`. The earlier forecast was chosen.

On real processes, `flash-sale` on 8 hosts passed with 1.4: the median order was 3.1 s after the opening, 98% were admitted after 48 s and had their rendition after 72 s,
and goodput was 1.004, where the first release had 0.987. It used 3,190 of its 3,260 node-seconds, against 2,910. That margin is too thin, so the default is 1.3, which was not run on `flash-sale`.
A run of `flash-sale-small` on 6 shared cores saturated them, and was stopped.

## Waiting against node-seconds

`vokalo plan` at 6f13cab7's admission, one run each. Two boots for each missing instance order the quota in every scenario, and the surplus is cancelled once none is missing, so that is the wide order.
Each cell has the seconds until 98% are admitted and until they have their rendition, the mean wait of a viewer in seconds, and the node-seconds. `second-wave` counts from its second opening.

| Boots for each missing instance; seconds before a drain | `flash-sale` | `full-scale-tenth` | `full-scale` | `wrong-calendar` | `second-wave` |
| --- | --- | --- | --- | --- | --- |
| 1; 20 | 54, 83; 2.76; 3,427 | 58, 92; 3.69; 3,156 | 59, 88; 4.11; 30,546 | 57, 78; 4.74; 1,684 | 53, 69; 6.43; 2,072 |
| **1.3; 20** | 49, 71; 2.54; 4,004 | 57, 84; 3.63; 3,193 | 56, 83; 4.01; 32,088 | 50, 72; 4.32; 1,752 | 50, 65; 6.39; 2,301 |
| 2; 20 | 49, 63; 2.53; 4,391 | 57, 84; 3.55; 3,183 | 56, 83; 4.01; 32,088 | 50, 72; 4.39; 1,755 | 50, 64; 6.44; 2,330 |
| 1.3; 10 | 49, 71; 2.54; 3,826 | 57, 84; 3.63; 3,044 | 56, 83; 3.99; 30,677 | 50, 72; 4.32; 1,712 | 112, 112; 13.02; 2,218 |

Beyond 1.3 the queue gains nothing, since the fastest boots end it. Draining after 10 s saves 2 to 5%, and doubles the wait of a second wave. Both defaults stay.

The plan's `full-scale` has 36 edges, so its failover reserve is 3.5% and then up to 10% instead of 1.5%, and it orders the whole quota in any case. Real hosts did better: 47 s, 84 s and 24,167 node-seconds
([full-size runs](full-size-runs.md)). On one machine, `second-wave` passed with 49 s, 63 s and 2,251 node-seconds, and `wrong-calendar` with 50 s, 65 s and 1,746.

## Returning sooner

| Change | Gain | Decision |
| --- | --- | --- |
| Wait 15 s or 12 s instead of 20 s before a drain | 2.5% or 4% of the node-seconds, in the fluid model | Not taken. 15 s cost `second-wave` 0.07 of goodput (`predictive-scaling.md`) |
| Drain a fifth of the relays at once, not a tenth | Not measured alone. An HLS drain takes 14 s, and `browsers-tenth` needed up to three rounds of them | Taken |

## Filling

A booted relay is 90% reserved after 6.7 s at the median at full size, and 7.9 s in `flash-sale`. While a queue stands, each redirect is charged 7,200 bytes, which protects
the target from its own responses (`multi-machine.md`). With 1% of the bytes that is five times a viewer's rate, and with real ones 5%. This was left as it is.

That surcharge makes the fill geometric: about a quarter of what is free moves each second. Halving it moved neither milestone of `full-scale-tenth` in `vokalo plan`. Starting viewers low from a surge's first second did:
with a horizon of 20 s instead of 10 s the queue was a fifth shorter and ended 4 s sooner. With that and the cluster-wide order of the queue, a relay on real hosts is 90% reserved after 4.4 s at the median.

## Short terms

In the third full-size run, 79 leaders with terms of 3 s launched nothing. Each waited for a list from all 100 provider hosts, and for 5 s if under 75% of the relays had reported to it.
A new leader now orders after 1 s without a list, and at once on incomplete reports that show a queue. An order that was recorded and never launched still waits for a list: launching it blindly could start it on a second host,
and barring it would replace every boot at each change of the leader.

## A queue beside free capacity

With three edges of 10 Mbit/s and 32 to 36 viewers of 0.9 Mbit/s, 5 to 10 viewers waited for good in `vokalo plan`, with a target of 0. The sum of the limits exceeded the demand,
but that capacity admitted nobody. The planner now trusts the queue: free capacity beside a queue that has stood for 10 s is added to the demand. The same runs then served everyone.

## EC2

EC2 gives all instances of one call the same tags, and each needs its own ID and launch token.

| Option | Outcome |
| --- | --- |
| Launch a batch, then tag each instance | Not built. It needs a process and a call for each instance, and a crash between the two leaves an instance without a name |
| Tag the batch with all identities, and select by the launch index | Chosen. At most 40 fit in the tags, and an instance can read its batch's tokens, which are void once those have started |

Batches are off by default, since an existing command lacks the operation and an existing image reads other tags. Nothing was run against AWS.
