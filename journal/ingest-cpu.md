# The CPU time of a broadcaster

## Many small streams

`seller-surge.yaml` has 4,000 broadcasters of 10 KB/s after the byte divisor. On one machine of 8 cores it was void: the load generator stalled for 55 s or more.
The profile showed no hot function. Most of the time went to one write, one packet and one wake-up for each segment on each link.

| Change | Result | Kept |
| --- | --- | --- |
| A busy link writes whole segments every 40 ms; one processor for each central relay; fewer collections on an origin with a small heap | Together 5.3 to 4.2 busy cores at 60% of the size. The full size still collapsed, in two runs of two | Yes |
| Every 80 ms | No gain above the difference between machines; ack p99 rose from 0.25 to 0.29–0.36 s | No |
| The same nice value for origins, central relays and edges, below the load generator's | No collapse in five runs of six of the first 80 s; four of those were void by a stall of 270 to 305 ms | Yes |
| One processor for each origin, nice 15, the batch policy, and raw system calls in the generator's broadcasters | Four runs of six passed | Yes |

The collapse was a feedback loop. Edges at nice 15 starved first, their broadcasters resumed elsewhere and resent, and the generator, with one thread against each of the nodes' many,
fell behind. A node that gets less CPU works in larger batches and so needs less; the generator cannot.

One processor for every central relay with a small link was a wrong guess: under a large byte divisor such a relay has thousands of broadcasters.
`vokalo simulate` now decides it, from the number of nodes on the machine.
