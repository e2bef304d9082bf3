# Upgrades by the share that fits

`browser-crowd` stood at a goodput of 0.908, against a goal of 0.93. A point is 18,000 Mbit of video. A trace of the ledgers in the deterministic simulator showed where they went:

| Seconds | Idle or unused | Cause |
| --- | --- | --- |
| 78 to 107 | 600 to 2,200 Mbit/s were free while HLS sessions waited | The directory granted a quarter of the waiting sessions in each round of about 3 s, and nothing while less than a quarter fitted |
| From 107 | 540 Mbit/s of upgrades waited, beside cloud relays at 30% | An edge moved out exactly what its waiting viewers lacked. So every newcomer started low, and an HLS one stayed so for 12 s |
| 48 to 100 | 1.3% of the links was held for viewers that never returned | A tenth of the exits are unclean, and each was held for 8 s after it was found unreachable |
| 32 to 50 | Up to 5,300 Mbit/s | The hold for the surge counted requested rates, although nine newcomers in ten start at a quarter of that |

`push-surge` had the opposite fault. The mean growth of 3 s shows a third of a surge after its first second, so that second's newcomers all started at their requested rendition.

## Each change

The simulator with one client in 4, whole segments and a divisor of 8, on seeds 302, 1 and 2. Each row includes the kept ones above it.

| Change | Goodput | Wait p99, s | Kept |
| --- | --- | --- | --- |
| None (583816fa) | 0.903, 0.916, 0.915 | 1.0, 0.9, 1.1 | |
| HLS sessions by share and from 3 s, 2% of headroom, and a surge seen at its first tick | 0.924, 0.935, 0.936 | 1.1, 1.3, 1.5 | Yes |
| Without the central relays' free capacity, and with a hold of about 10 s | 0.915, 0.926, 0.923 | 0.9, 1.0, 1.2 | Yes |
| Upgrades leave 0.5% to newcomers, not 1.5% | 0.918, 0.928, 0.926 | 1.7, 1.5, 2.2 | No |
| No hold for offline viewers at all | 0.923, 0.929, 0.931 | 0.9, 1.0, 1.0 | For a trickle only |
| The hold at the lowest accepted rates, for 16 s | 0.939, 0.950, 0.951 | 1.7, 1.2, 3.7 | No |
| For 24 s | 0.924, 0.934, 0.938 | 0.7, 1.1, 1.3 | No; see below |
| For 24 s, with growth either significant and whole, or 0 | 0.921, 0.931, 0.933 | 0.9, 0.9, 0.9 | With 22 s |

Against 0.923, 0.932 and 0.931 on 6f13cab7, three more were tried, each by itself:

| Change | Goodput | Kept |
| --- | --- | --- |
| HLS sessions get twice their share of the free capacity | 0.926, 0.935, 0.933 | Yes |
| Moves use 1.3 of a relay's share of the spare capacity, not 0.9 | 0.926, 0.933, 0.934 | No. It gains only because a third of this small fleet has nobody to move |
| A hold of 20 s | 0.923, 0.931, 0.936 | No |

With real processes on 32 AMD EPYC cores, before those three, `browser-crowd` passed with 0.931 on seeds 302 and 1 and a wait p99 of 0.91 s, and `push-surge` with a reach of 0.964 and 0.984.
On 16 shared cores, seed 2 was void and short of CPU, with 0.82. With the doubled share, `slow-machines`, `region-loss`, `hall-loss`, `cloud-reclaim` and `repeated-failures` each passed one run on 6 to 12 cores.

In the simulator `push-surge` went from a reach of 0.949 and 0.941, which fails, to 0.955 and 0.972. `flash-sale-small` kept its goodput of 0.988, and its reach rose from 0.952 to 0.956.

## Wrong guesses

- That the first row's gain was all honest. A point of it came from the central relays, which reported capacity for upgrades that no viewer uses. The directory granted it again and again during the surge.
- That 16 s of growth would do, since a surge lasts 15 s. The edges were then 95% full when one was killed, and newcomers waited for the reserve.
- That one standard deviation could be subtracted from the growth. An upgrade is never taken back, so each dip of a noisy hold is spent for good. With the small edges of `browsers-tenth-small`, the wait p99 rose from 1.6 to 8.2 s.
- [Sixteenths](upgrades-after-a-surge.md) had been tried, and lost. The step's size was not the fault, but that it was fixed.

The failover reserve and the margin above it were not touched. They are 15% of each link with 12 edges.
