# The first picture on a long path, and viewers that cannot keep up

## Problem

After [the first work on phones' paths](phone-paths.md), `phone-crowd` still failed: the first picture took 1.39 s at p95, where 1.0 is allowed, and the poor path (180 ms, 2% loss, 2 Mbit/s) missed 1.56% of its segments, where 1% is.
A trace of every simulated viewer in that run (583816fa, seed 506, 32 cores) gave 490 of 6,338 joins over 1 s. The limit allows 317.

| Path and player | Median, ms | Joins over 1 s |
| --- | --- | --- |
| Wi-Fi | | 40 |
| LTE: native, Low-Latency HLS, steered HLS, plain HLS | 349, 498, 620, 639 | 83 |
| Poor: native | 840 | 82 of 314 |
| Poor: Low-Latency HLS | 1,489 | 130 of 136 |
| Poor: steered HLS | 1,531 | 91 of 92 |
| Poor: plain HLS | 1,460 | 64 of 65 |

**The floor.** A stock HLS player needs TCP, TLS and three requests, and then 50 KB at 2 Mbit/s: 1.1 s on the poor path. Those players alone are 4.6% of the joins, so no tuning of the transport could pass.
HLS had to lose requests. Of the poor path's 455 misses, 395 were of native viewers that refuse a lower rendition and ask for more than their path carries.

## Round trips

The median time to the first picture over the path's mean round trip, for viewers of the sale who are not redirected. It includes the transfer, and about 0.3 at 70 ms for the generator's polls.
"First" is the code before any work on paths, and "before" is 583816fa; both are from [the earlier table](phone-paths.md#round-trips).

| Player | Least | 70 ms: first | Before | After | 180 ms: first | Before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Native | 3 | 4.8 | 4.6 | 4.1 | 5.0 | 4.7 | 3.9 |
| Low-Latency HLS | 5, inline 3 | 7.4 | 6.6 | 4.0 to 4.2 | 7.1 | 8.4 | 4.0 |
| Steered HLS | 5, inline 3 | 8.4 | 8.0 | 6.0 | 9.2 | 8.5 | 5.7 to 5.9 |
| Plain HLS | 5 | 8.4 | 8.0 | 8.3 to 8.6 | 9.2 | 8.5 | 7.9 to 8.7 |
| Native, with one redirect | 6 | 9.4 | 10.6 | 9.0 to 9.4 | | | 8.4 to 8.8 |
| Native, failover | 3 | 3.6 | 3.6 | 3.7 | 3.5 | 3.6 | 3.5 to 3.6 |
| Low-Latency HLS, failover | 5 | | | 6.4 to 6.7 | | | 8.7 |
| HLS, failover | 5 | 12.7 | 14.0 | 12.1 to 15.1 | 7.4 | 7.8 | 8.2 to 8.7 |

"After" is from the two full runs of 8eafa927 below, and the earlier columns from a third of the scenario. Those have one figure for steered and plain HLS.

## Each change's own gain

Single runs of small scenarios with only the named viewers, each against the commit before it.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The first part ends its TLS record, so that it can be decrypted without the next one | Poor path, native, median | 839 ms | 804 ms |
| The acknowledgement of HTTP/2 settings waits up to 20 ms for the response, and leaves it the packet | The same | 804 ms | 718 ms |
| [The inline start](../docs/reference/hls.md#inline-start): the join's response has the playlists and the first media | Poor path, Low-Latency HLS | 1,465 ms | 720 ms |
| | Poor path, steered HLS | 1,407 ms | 1,051 ms |
| | LTE, Low-Latency HLS | 510 ms | 380 ms |
| The browser player seeks to the first part at once. hls.js had waited for its whole segment | Chromium at 180 ms, Low-Latency HLS | 1.54 s | 1.0 s |
| A viewer on a long path gets no segment that its delivery rate cannot finish in time | Misses of viewers that ask for 2.56 Mbit/s on the poor path | 52.8% | 35.7% |
| Such a viewer is not moved, and does not move itself until it has once kept up | The same | 35.7% | 24.9% |
| A path of 120 ms that retransmits 1% rises only to a rate that it has delivered. It had jumped to 2.56 Mbit/s | Poor path, native viewers that accept lower: part delay p99; goodput. The first run was void | 2.07 s; 0.39 | 0.94 s; 0.32 |
| BBR restarts for an idle HLS connection that it paces just above the bitrate | Poor path's HLS misses; both runs were void | 0.18% | 0.08% |

Viewers that insist on 2.56 Mbit/s must lose about a quarter of their segments, so no more can be won there.

These changes were not measured alone:

- A session ticket leaves in a packet of its own, whose acknowledgement shows the loss of the handshake's last packet in one round trip, where a timeout takes three.
- A distant newcomer at the lowest rendition needs only its own rate to be free, and is not gathered while the site's link is idle. Each spares a redirect, which costs 4 to 7 round trips.
- A distant HLS session is upgraded only when its player asks. It had reserved the requested rendition and used the lowest.
- The simulated browser opens a second connection after 250 ms without an answer. Chromium does that: its second SYN left after 252 ms in a capture.

Only the simulated players that stand for the browser player use the inline start. `hls_plain` remains a stock player, and stays above 1 s on the poor path.

## Options not taken

| Option | Why not |
| --- | --- |
| Starting LTE viewers at the lowest rendition | A wrong guess again: during the sale most already start there |
| Letting distant newcomers take what is held for offline viewers | That hold caused about half of the redirects in void runs of a small copy. But it is promised to viewers that return, and it now leaves out the usual unclean exits. A bounded part was [allowed later](#more-margin) |
| A shorter HLS failover | Of its 13.6 round trips at 70 ms, 9.1 pass before the segment is requested, apparently while it is still being captured. The measure mostly shows the segment's length. It was not changed |
| A slower raise of the rate behind a policer | It was [tried before](bugs/policer-overloads-viewers.md). Finding a policer without hurting viewers needs probes with the relay's own bytes |

## `phone-crowd` in full

| Code and seed | Machine | Goodput (0.85) | First picture p50 (0.35), p95 (1.0) | Poor path's misses (1%) | Verdict |
| --- | --- | --- | --- | --- | --- |
| 583816fa; 506 | 32 idle cores | 0.856 | 0.34, 1.39 | 1.56% | Failed. A run on 12 shared cores was void |
| With the forecast, the inline start and the first flight; 506 | 16 idle cores | 0.859 | 0.282, 0.999 | 0.97% | Passed |
| The same; 1 | 16 idle cores | 0.867 | 0.29, 1.12 | 1.27% | Failed |
| 70dc0921; 1 | 24 cores of a busy host | 0.881 | 0.299, 1.02 | 1.10% | Void: 6.6% of the packets were late. The part delay's p99 was 1.35 s |
| The same; 2 | The same | 0.869 | 0.311, 1.26 | 0.96% | Void: 28% were late, which the relays took for a full site link |
| b58237b5; 1 | 16 cores of a host that stalled | 0.874 | 0.308, 1.40 | 1.18% | Void: a stall of 0.8 s. 24 segments were missed beyond the allowances |
| The same; 2 | The same | 0.858 | 0.297, 1.30 | 0.68% | Void: a stall of 1.3 s |
| 8eafa927; 506 | 16 idle cores | 0.874 | 0.297, 0.97 | 0.86% | **Passed** |
| The same; 2 | The same | 0.872 | 0.29, 1.01 | 0.69% | **Failed:** 326 joins took over 1 s, and 320 may |

With seed 2, both void runs gathered 600 to 730 joins, and one hint of a shortage meant 5 minutes of gathering. Each hint then added 5 s, which [oscillated](bugs/gathering-oscillates.md).

Seed 1 has no valid run of that code. Of the joins over 1 s, over 70% are on the poor path, and two fifths are HLS without parts there. The hold for offline viewers still causes two fifths of the redirects or more.

The limit on misses leaves little room. With seed 1, ten viewers that insist on 2.56 Mbit/s miss 28% of their segments, which alone is over 0.8% of the class's. HLS players at the paused edge add 0.1%.

`phone-sellers`, `phone-sellers-cubic`, `auction` and `slow-edge` passed in one run each of 70dc0921.

## More margin

The limit on p95 allows about 320 joins over 1 s, of which HLS without parts on the poor path takes 105 to 135. A steered player's 50 KB need two rounds of slow start, 0.33 s, and half of them lose a packet.
So the margin had to come from redirects and from LTE.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A distant newcomer may exceed the limit by a part of the failover reserve, and take a part of the hold for offline viewers | Redirected joins on LTE and on the poor path, seed 1. The earlier run, of 70dc0921, was void | 148, 38 | 45, 8 |
| HLS gets a start bitrate from 45 ms, if the granted rendition is above it | Not measured alone | | |
| The Go client counts a gap for its backlog against having kept up | Not measured alone. In a small copy, one viewer of 11 that insist on 2.56 Mbit/s was moved twice, and missed 35% where the others missed 28 to 31% | | |
| The relay does not move a late viewer whose long path is full | 77 such viewers alone for 80 s: the relay's moves; misses | 8; 27.9% | 1; 27.2% |

Those viewers cannot miss less than 25.6%, which is what 2 Mbit/s leave after headers. A backlog of a third of a segment, instead of half, made it 30.6%, and five eighths changed nothing.

The first version of the allowance had no bound at a relay with a health penalty or on a busy host, whose free rate stays at 0. A review found that before it was merged.

The hold for offline viewers is large on small edges for two reasons, which were read from the code and not changed. An HLS player that leaves between two requests counts as offline.
And on an edge of 250 Mbit/s, the credit for unclean exits is capped below one viewer of 2.56 Mbit/s.

All runs had tracing, and ran two at a time on 16 cores each.

| Code and seed | Goodput | First picture p95; joins over 1 s | Poor path's misses | Verdict |
| --- | --- | --- | --- | --- |
| Before; 1 and 2 | 0.865, 0.866 | 1.56, 1.52 | 1.37%, 0.82% | Both void: stalls of 0.7 and 0.5 s |
| The first two changes; 2 | 0.870 | 0.953; 273 | 0.78% | **Passed** |
| The same; 1 | 0.874 | 0.950; 262 | 1.18% | **Failed:** 10 misses beyond the allowances |
| All four, b2345f88; 506 | 0.870 | 0.950; 267 | 0.79% | **Passed** |
| The same; 1 | 0.876 | 0.938; 259 | 1.04%, within the allowances | **Failed:** the part delay's p99 was 1.4 s, and 1.2 is allowed |

In the last run, the delivered rate fell by about 7% from 80 to 90 s and rose by as much in the next 10 s, as if the sale's stream had been about a second late once. The cause was not traced; the run before had 0.84 s.
With seed 1, the viewers that insist on 2.56 Mbit/s receive 0.4% of all native parts, nearly all of them late, so one such delay can exceed that limit. They also use 258 of about 280 permitted misses.

## In Chromium

The figures are in [performance](../docs/performance.md#capture-to-screen). Low-Latency HLS was frozen for 1.43% of one run of ten minutes before these changes, and for 7.9% of one minute and 2.56% of five minutes during and after them. The cause was [the removal of old media](bugs/hls-removal-stalls-parts.md).
