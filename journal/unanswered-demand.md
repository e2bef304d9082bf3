# Counting viewers that got no answer

**Problem.** Demand was what relays had admitted or queued. An edge without CPU for handshakes closes connections before it can queue them. With three edges of 0.2 cores,
RSA-2048 and 7,000 viewers, the queue stayed empty and the autoscaler ordered nothing in 100 s.

| Question | Options | Choice |
| --- | --- | --- |
| How many viewers is a close? | Distinct addresses; a constant time | 1.5 s. Carriers' NAT hides addresses. In that run about 6,200 viewers waited while each edge closed 1,550 connections a second, which is 1.3 s. |
| Is it a viewer? | Assume so; sample | The connections that are served are a sample: closes count by the share of those that asked for a stream that the relay carries. |
| Where is it reported? | In the queue's rate; apart | Apart. The queue's rate also stops upgrades and limits redirects at every relay, which a flood must not do. |
| A flood of valid requests? | It cannot be told from a crowd | Each relay reports at most its link's rate, for 2 minutes. |

One run each, on 8-core virtual machines, with a quota of 12 and boots of 40 s:

| Load | Before | After |
| --- | --- | --- |
| The crowd above | No order | 10 ordered within 5 s; 4 kept and up at 60 s, 5 more booting at 95 s |
| 600 requests a second at each edge, for unknown names | No order | No order |
| The same for a live stream, 20 s | No order | 8 ordered by the forecast, 4 kept |

The crowd's goodput was 0.046 and 0.238, but the machines differed in speed, and most of that gap had opened before any instance was up.
A later run, on a faster machine and with other changes, had 7 instances up and all 7,000 viewers admitted at 80 s.
The bound of one link per relay was reached: about 2.3 links' worth waited at each edge. It costs little, since newcomers reach a cloud relay only through an edge's handshake.

At 1,500 to 3,400 closes a second, accepting and closing left an edge of 0.2 cores 1 to 17 handshakes a second, against 25 at 570 closes. See [the limit on accepting](bugs/resets-take-the-cpu-of-handshakes.md).
