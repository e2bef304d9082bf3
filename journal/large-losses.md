# Large losses

The reserve holds one relay's viewers. `region-loss` takes 16% of a full fleet: 2,900 Mbit/s of viewers, against 830 that the other edges
have below their hard limit and about 700 that the site's link can spare. On 0001eadc (seed 502, one run) it missed 203,669 segments and
dropped 4,398 sessions. At the lowest rendition the same viewers need about 1,150 Mbit/s.

## Who knows the size of the loss

After a kill, all viewers resume within about 0.3 s. Each surviving edge gets about 45 of them, and has capacity for 12 at their own rendition.
So the decision must be made by about the fifth.

| Option | Result |
| --- | --- |
| Lower every resume that enters the reserve | It lowers viewers for one failed relay, which promise 4 forbids. Not built again |
| Ask the directory | It knows after 1.75 s, and the view after 3 s. It would also be on the path of a failover. Kept only as late evidence |
| Probe the relay that the ticket names | Exact after a kill. A silent relay needs a timeout of about 0.3 s, in which the reserve is gone. Not built |
| Admit at full rate, and lower later | It lowers sessions that their relay serves on time. Not built |
| **Infer it from the relays that resumes name** | Chosen. The fourth or fifth resume shows a lost region |

Inference has three ways to be wrong, and a rule against each:

- Phones resume all the time, and name random relays. The threshold is the usual count, which each relay learns, plus four standard deviations and 3.
- When viewers lose their own network, every relay is named. Each relay then also loses its own viewers, which cancels the evidence.
- An HLS player leaves its holder when only the cloud relay of its segments has failed. One cloud relay thus makes many holders look failed. Such failovers count
  only beyond what one relay can cause.

An outage of one region's viewers that closes none of their connections still looks like the loss of that region. Those viewers are restored 3 s later.
