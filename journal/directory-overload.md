# The directory under overload

**Problem.** In [the third full-size run](full-size-runs.md) the leader changed 79 times once 30,000 sellers waited, and never recovered.
A bound of 256 requests in progress [did not end that](leader-follows-changes.md#a-backlog-of-sellers).

## What the profile showed

`BenchmarkOpenBacklog` has 640 relays, 30,000 waiting sellers, and five replicas on two cores. The earlier guess was that signatures stood before Raft.

| Of all replicas' CPU time in a collapse | Share |
| --- | --- |
| Opens, with their signatures | 4% |
| HTTP/2 frames, stacks and garbage of requests, nearly all of which were abandoned | about 60% |
| Each follower, only refusing heartbeats | 0.3 cores, against 0.1 before the first election |

The leader had 13,000 to 18,000 goroutines. The bound was behind the expensive part: a request costs more to read and to cancel than to serve.
Go's scheduler has no priorities, and a Raft message crosses about eight goroutines, each of which waited behind all runnable ones. Three loops kept it there:

1. Every seller's retry was a new request, so the load grew with the backlog.
2. A heartbeat that took 400 ms went to all five replicas, with new handshakes, and again every 250 ms.
3. A slow leader counted fewer callers than its followers did, and transferred the leadership.

## Options

| Option | Verdict |
| --- | --- |
| Relays keep the waiting calls, and have two batches in flight, which they never cancel | Chosen. The leader's load is then a closed loop, whatever the sellers do |
| A backoff and a retry hint for each call | Not built. It divides the load by a constant, and the load still grows with the backlog |
| One queue for heartbeats, handshakes and sellers' calls, with a slot for each core but one | Chosen. It keeps the run queue short, which is the only priority that Go has |
| A listener of its own for Raft | Not built. Raft already had its own connections, and waited for the scheduler, not for the listener |
| Refusing heartbeats at once when the leader is busy | Rejected by reading: a refusal starts the search, which is loop 2. They wait, and the wait is added to the leases |
| Letting them wait without a limit | The first version, and wrong. With five replicas on one core, 670 nodes had not registered after 45 s: the queue served each heartbeat as its node gave up. One is now refused after 2 s, and extends the lease |
| Keeping a late grant at the relay for the seller's retry | Rejected by reading: a grant from before the request could be lower than one that another broadcaster got meanwhile |
| Election timeouts that adapt | Not built. They slow the failover after a real fault, and no backlog needed them. They might help where five replicas on one core register 670 nodes: that costs up to two changes of leader, and ends by itself |
| One Raft message for all proposals of a batch | Chosen. Each proposal had sent every follower one |

Two smaller faults of the same kind were found by reading. Token checks waited for 64 slots in order of arrival, so in a backlog each started just before its timeout.
And one timed-out grant made a gateway refuse every seller for 0.5 s, although the directory was granting others.

## Faults of the benchmark

Raft's messages passed through proxies in the benchmark's process, behind the goroutines of all agents. The replicas now reach each other directly.
And the goroutine that stopped a replica for 20 ms was late by seconds, which cost two terms in one run. A shell now does that.

## Results

Five replicas share two cores, and each is stopped for 40% of the time. The two builds ran alternately with the corrected benchmark, for 30 s each. The changes were not measured one by one.

| Build | Sellers granted, of 30,000 | New terms | Expired leases | Slowest operator's command | Largest replica |
| --- | --- | --- | --- | --- | --- |
| Before | 5; 510; 162 | 11; 8; 10 | 0; 2; 0 | 30; 19; 17 s | 0.53 to 0.63 GB |
| After | 29,507; 26,736; 23,664 | 0; 0; 0 | 0; 0; 0 | 2.4; 3.0; 2.4 s | 0.28 GB |

On one core, stopped likewise, one run granted 9,164 sellers with no new term and no expired lease. Another, whose leader was killed as the sellers arrived, granted 5,876 with only that change.
The benchmark has no cloud provider. The operator's command, which adds a sale each second, stands in for the commit that a launch needs.
