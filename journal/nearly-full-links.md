# Recovery on a link that is 90% used

## The problem

On 00b43c5, 14 of the 96 seeds with shared links from 200 to 1735 failed. Thirteen of them have a link that is 90% used. In most, the link stayed full for 15 s
after a fault of 2 s, and viewers missed segments 10 to 14 s after its end.

The first guess was that catch-up and duplicates used the spare tenth. The traces showed only 2 to 4% of those. A log of each edge's routes showed the cause:
**the live load itself rose by 6 to 8%**, from 251 routes to 276 in seed 852. Newcomers whom their stream's edge had queued went to other edges, and each added a
subscription that outlasted the fault. A link that is 97% used clears no backlog.

## Options

| Letter | Change |
| --- | --- |
| a | The budget earns a quarter while a source queues |
| b | A paced link is trimmed at a delay that falls with time |
| c | A late link is trimmed after 1 s, not 3 |
| f | A source that delivers is not left while another parent is silent |
| g | The pace rises by 2% each second |
| n, m | A newcomer adds no stream while catch-up is limited (n), or the relay is congested (m) |
| p | Catch-up is priced by the age of the latest segment too |
| r | Resends slow down while an eighth of the broadcasters are 150 ms late |
| s | A broadcaster keeps a connection that returns from a shared cut |
| u | A relay stays unsteady for 7 s after a shared cut |

"Late gaps" are the viewers' gap records over 10 s after a fault's end. Seeds are chaotic, so a difference of one or two failures is noise.

| Seeds | Changes | Failed | Late gaps |
| --- | --- | --- | --- |
| 12 with the egress at 90% | None | 5 | 332 |
| | a | 6 | 338 |
| | b c | 4 | 283 |
| 43 with a link at 90% | None | 13 | |
| | n r | 5 | 502 |
| | n m a b r | 1 | 407 |
| 96 from 1748 | n m a b r | 5 | 1,578 |
| | The same, s p | 4 | 1,742 |
| | n m a r s p f g | 4 | 923 |
| 48 with the egress at 90% | n m a r s p g | 4 | 1,325 |
| | The same, u | 2 | 56 |
| 96 new ones from 3316 | The same, as committed | 2 | 145 |

Kept: n, m, a, r, s, p, g and u. The gains of a, p and s alone were not shown by these counts; each answers one trace. b and c only moved the losses: b trimmed
a link 11 s after its cut although the site had room (seed 2372). f changed nothing, since the sources that were left were waiting for a retransmission.

u gains the most. With the ingress at 90%, the broadcasters' backlog reaches the tree 4 s after the cut. The edges had called themselves steady by then, and
moved viewers and streams without a budget (seed 2020).

## Still failing

| Seeds | Cause |
| --- | --- |
| 4116, 4756 | In a shortage, an edge that is congested but not short takes displaced viewers without paying. Recovery is 12 to 17% of the link's load for up to 3 s. Nobody misses more than is allowed. Charging them whenever a relay is congested would bring back cursors that are discarded by chance |
| 1140, 1844 | A central relay pauses while the ingress and the egress are both 90% used. A single failover is not paced, and broadcasters that move to edges cross the ingress twice |
