# Upgrades after a surge

`browser-crowd` stood at its limit of 0.88. With real processes on aeff625c, 8.2% of what its links hold was free while viewers waited for an upgrade, and 7.6% was the reserve and the margin.
A trace of the ledgers in `vokalo plan` showed two causes for the first part:

- The hold for expected demand is 10 s of the smoothed growth. After the surge it decayed for about 10 s, while the edges stood at 58 to 78% of their links.
- A new cloud relay took 8 s to fill. Each relay moved at most 5% of its link per hint, and used half of its share of the spare capacity.

## Options

`vokalo plan`, one run for each figure. It simulates one client in 6, which exaggerates the queue.

| Option | Goodput, seeds 302, 3101, 3102 | Wait p99 |
| --- | --- | --- |
| Before | 0.896, 0.918, 0.912 | 1.8, 0.8, 0.8 s |
| Moves of 10% of the link, and 0.9 of the share | 0.905, 0.923 | 1.8, 0.8 s |
| The growth of the last 3 s, if that is less than the smoothed one | 0.903, 0.921 | 1.5, 1.2 s |
| **Both** | 0.910, 0.929, 0.929 | 1.8, 1.0, 0.8 s |
| Faster moves, and a second average over 0.6 s, on an earlier commit | 0.888, 0.929, 0.921 | 5.8, 6.6, 2.5 s |
| That, and HLS upgrades in sixteenths instead of quarters | 0.002 and 0.006 less, on seeds 302 and 1 | The same |

The average over 0.6 s was the first guess. It dips during a surge, and ends the hold within 2 s after it. The edges were then full when one was killed, and newcomers waited until the reserve was whole.
With real processes, on the file's first 156 s, it raised seed 302 from 0.880 to 0.900, and seed 3101 **failed** with 0.905 and a wait p99 of 1.73 s.

The chosen option has no valid run with real processes. Its one run, seed 3101 on 14 shared cores, was void and short of CPU: goodput 0.72, a wait p99 of 16 s, and no violation.

The fall from 0.887 to 0.894 on 0001eadc to 0.880 is not traced. `vokalo plan` does not show it: 0.882 and 0.882 there, against 0.883 and 0.894 on 2c698d7f, for seeds 302 and 1.

## Its cost elsewhere

| `vokalo plan`, before and after | Goodput of the first window | Reach |
| --- | --- | --- |
| `full-scale-tenth`, mean of seeds 1 to 3 | 0.970, 0.978 | 0.936, 0.933 |
| `flash-sale-small` | 0.983, 0.988 | 0.953, 0.952 |
| `cold-burst` | 0.961, 0.960 | 0.742, 0.740 |
| `second-wave` | 0.819, 0.821 | 0.909, 0.907 |

## What is left

The rest is mostly the failover reserve, which is 10% of each link with 12 edges, and the 5% above the limit for resumes. Both buy safety: [a region's loss](peer-probes.md#wrong-guesses) missed segments once every edge stood at 97%.
