# `vokalo plan` within a minute

**Problem.** `browser-crowd` took 6 to over 10 minutes and 11 GB, and printed nothing meanwhile. Scaling down only counted viewers, and that file has 12,900.

The first 35 s of it cost about 350 µs for each viewer-second. The guess was checksums, which are 4%. Copying and clearing bytes are 28%, and the rest is flat:
the delivery engine, HTTP/2 and the HLS player, for ten parts and requests a second. `full-scale`, with small bytes and one message a second, costs about 15 µs for each,
and as much again for its relays' timers and heartbeats. Its profile is flat too.

All times are CPU seconds of single runs, on an AMD EPYC machine that other work kept busy. `browser-crowd` measures 0.891 to 0.909 on real processes.

| Option | `browser-crowd`: time, memory, goodput | Remark |
| --- | --- | --- |
| Fewer viewers alone: one in 26 | 24 s, 1.8 GB, **0.448** | The streams' copies do not shrink, and fill the scaled-down central relays |
| More bytes divided alone | Not run | A Low-Latency player's playlists would cost more than its media |
| **An eighth of the bytes, no parts, links that admit as many viewers, and one viewer in 6** | 22 s, 0.9 GB, 0.871 | Chosen |

A bound on the work alone broke `full-scale` in the same way as the first row: at one viewer in 544, on 60 edges, goodput fell from 0.978 to 0.735.
An edge therefore keeps 130 viewers, and the time comes from having 36 edges in place of 60.

| Scenario | Time | GB | Goodput, predicted | Measured on earlier commits |
| --- | --- | --- | --- | --- |
| `announced-sale` | 30 | 0.5 | 1.026 | 1.022 |
| `auction` | 17 | 0.6 | 1.010 | 1.003 |
| `browser-crowd` | 24 | 0.9 | 0.871 | 0.891 |
| `flash-sale` | 37 | 0.5 | 0.970, 0.992 | 0.985, 0.997 |
| `full-scale` | 45 | 0.6 | 0.985, 0.997 | 0.950, in a void run |
| `many-edges` | 42 | 0.6 | 0.988, 0.989 | 0.987, 0.995 |
| `repeated-failures` | 12 | 0.4 | 0.987 | 0.999 |
| `seller-rush` | 63 | 1.8 | 0.942 | 0.960 |
| `starved` | 20 | 0.5 | 0.887, 0.874 | 0.897, 0.882 |

## The heaviest four files

The floor of 130 viewers for each edge kept four files at two and a half to three and a half times the bound on work. These CPU seconds are from a machine whose load about doubled them: `seller-rush` took 132 there, and 63 above.

| Option | `browsers-tenth`: time, goodput | `seller-rush`, which measures 0.960 | `seller-surge` |
| --- | --- | --- | --- |
| Before | 133, 0.906 | 132, 0.942 on an earlier commit | 188 |
| Fewer edges, until 20 s of work are left | 76, 0.870 | 59, **0.918** | 83 |
| **Sellers send whole segments, and then fewer edges until 30 s are left** | 87, 0.913 | 111, 0.938 | 73 |

The other files are simulated as before.

## Limits

The cost: a plan no longer models the CPU time of parts and HTTP/2, so it misses a limit that comes from those. `--exact` still does.
