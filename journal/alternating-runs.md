# Alternating runs with the last release

Question: does 0b53b999 serve browsers as well as 0001eadc? Its goodput is higher on every seed, and HLS cost less CPU in every pair of runs. In exchange, the site's link carries 8% more for each delivered bit,
the first picture's p95 is 0.06 s later, and a viewer over HTTP/2 takes up to 4 KB more at the median. The median goodput, 0.928, is just below the goal of 0.93.

The machine was virtual, with 32 AMD EPYC vCPUs and Linux 6.18. The rows are in the order of the runs, and no run was left out.

## browser-crowd

```sh
vokalo simulate scenarios/browser-crowd.yaml --seed SEED --output out     # for the last release, add --node-binary PATH
```

Each run had the whole machine, and the load generator and judge of 0b53b999. All six passed.

| Nodes | Seed | Goodput | Reach | Join answer p99, s | Ack p99, s | First picture p50, p95, s | Wait p99, s | Part delay p99, s | Site bits ratio | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0b53b999 | 302 | 0.915 | 0.996 | 0.439 | 0.104 | 0.071, 0.379 | 1.35 | 0.397 | 0.0666 | 0.0% |
| 0001eadc | 302 | 0.895 | 0.996 | 0.308 | 0.108 | 0.061, 0.319 | 0.909 | 0.389 | 0.0615 | 0.2% |
| 0b53b999 | 4101 | 0.928 | 0.996 | 0.379 | 0.107 | 0.070, 0.379 | 1.02 | 0.390 | 0.0668 | 0.2% |
| 0001eadc | 4101 | 0.881 | 0.995 | 0.318 | 0.110 | 0.061, 0.320 | 0.909 | 0.386 | 0.0610 | 0.0% |
| 0b53b999 | 4102 | 0.930 | 0.996 | 0.380 | 0.114 | 0.071, 0.385 | 0.958 | 0.383 | 0.0660 | 0.0% |
| 0001eadc | 4102 | 0.882 | 0.996 | 0.511 | 0.106 | 0.066, 0.327 | 0.930 | 0.386 | 0.0613 | 0.7% |

## bench-browser

`make bench-browser ARGS='-runs 1'` ran in each commit's checkout on 8 cores, while scenarios ran on the other 24. A cell has µs per viewer-second, and KB per viewer.
nginx's own cost varies by a third between runs, and the two commits' ranges overlap except for Low-Latency HLS, so the gains in CPU are not firm.

| Commit | Parts, HTTP/1.1 | Parts, HTTP/2 | HLS | nginx | Low-Latency HLS | nginx | Join ÷ handshake: ECDSA, RSA |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0b53b999 | 145.9, 16.5 | 152.0, 21.1 | 169.0, 31.1 | 312.9, 28.8 | 344.8, 35.1 | 631.6, 29.1 | 1.43, 1.15 |
| 0001eadc | 165.1, 16.5 | 163.5, 18.8 | 197.4, 27.8 | 300.7, 28.8 | 349.8, 31.8 | 590.5, 29.3 | 1.45, 1.09 |
| 0b53b999 | 159.6, 16.6 | 162.7, 20.9 | 147.0, 28.7 | 239.9, 28.8 | 329.2, 34.9 | 478.8, 29.2 | 1.21, 1.14 |
| 0001eadc | 141.4, 16.0 | 158.4, 20.0 | 181.7, 29.5 | 223.4, 28.8 | 353.0, 31.9 | 513.5, 29.2 | 1.31, 1.15 |
| 0b53b999 | 153.5, 16.4 | 151.2, 21.2 | 155.7, 32.3 | 225.3, 28.7 | 266.9, 33.7 | 506.3, 29.2 | 1.18, 1.08 |
| 0001eadc | 165.3, 16.3 | 151.4, 20.1 | 167.4, 27.5 | 244.9, 28.9 | 366.2, 30.7 | 541.2, 29.3 | 1.31, 1.12 |
