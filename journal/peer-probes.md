# Probing the relay that a viewer has left

A viewer may be lowered only if its own relay has failed, together with others. [The first design](large-losses.md#who-knows-the-size-of-the-loss) inferred that from the relays that resumes name,
with a Poisson threshold, a cursor's age, cancelling departures, an allowance for cloud relays and a detector of site cuts. Each rule answered one false inference, and four more remained:
viewers of one region that lose their own network, HLS players that leave a healthy holder, viewers of a central relay 7 s after a reclaim, and 22 viewers after one kill on a stalling host.

A resume does not carry the missing fact, so no statistic can supply it. The relay now asks: it connects to the named relay's link port, and ends the connection without a handshake.

| Option | Result |
| --- | --- |
| More rules | Not built. One region's outage produces the same resumes as its loss |
| Wait for the view | 3 s late, and wrong during a cut of the site, which the directory is inside |
| `GET /v1/health` at the public port | Not built. It costs a TLS handshake for each probe, and a flood delays it on purpose |
| A bare TCP connection | The kernel accepts for a paused process |
| **Connect, half-close, and wait for the process to close** | Chosen. Two round trips, no cryptography, and 0001eadc answers it |

The price is a wait of 200 ms for the first viewers of a silent region, and that relays must reach each other's link ports. The viewers of one failed relay do not wait.

## Results

The deterministic simulator, with the 16 relays of `displaced_test.go`. Seeds 1 and 2; "before" is 2c698d7f.

| Fault | Before: lowered, missed, dropped | After |
| --- | --- | --- |
| One region's viewers lose their network for 2 s | 13 and 25 wrongly lowered | 0 and 0 |
| A region loses the site, but not its viewers | 17, 366, 33 and 22, 312, 29 | 135, 0, 0 and 137, 0, 0 |
| A region is killed, 850 viewers, who fit | 128 and 29 lowered | 0 and 0, and no miss |
| The same with 920 | 139 and 130 | 54 and 0, and no miss |

With real processes on 8 cores, `cloud-reclaim` failed with the first version (3 lowered, no miss), and passed after the fix for small streams below. One run each, seed 511. `region-loss` passed in its one run, with seed 502. On c5baa096, `cloud-reclaim`, `hall-loss` and `push-surge` passed in one run each.

## Misses and drops by the share of edges lost

The method and the ideal system are those of [the first curve](large-losses.md#misses-and-drops-by-the-share-of-edges-lost): 50 edges, killed at random, back after 15 s. One run each on bfa1cbfe.

| Edges lost | With inference: missed / dropped | With probes | Lowered | 98% restored after the edges' return | Ideal |
| --- | --- | --- | --- | --- | --- |
| 2% | 0 / 0 | 0 / 0 | 0 | | 0 / 0 |
| 4% | 0 / 0 | 0 / 0 | 0 | | 0 / 0 |
| 8% | 13 / 1 | 27 / 2 | 14 | Before it | 0 / 0 |
| 16% | 139 / 9 | 176 / 11 | 973 | 2 s | 0 / 0 |
| 24% | 3,283 / 91 | 844 / 41 | 1,576 | 3 s | 0 / 0 |
| 32% | 12,916 / 698 | 5,389 / 191 | 2,104 | 8 s | 0 / 0 |
| 40% | 23,844 / 1,614 | 19,337 / 987 | 2,448 | 10 s | about 170 / 95 |

Other changes lie between the two commits, so the gain is not the probes' alone. It recovers within 10 s, but does not degrade in proportion. Up to 24% the drops are about the HLS players that lose all three holders.
Above that the site's link overflows, and 6 and 2 viewers were lowered whose relay was congested, or had just returned and got no copies.

Edges that hold their moves until the displaced have left the site's link passed the small case of that overflow on 7 of 8 seeds instead of 3 of 6. Up to two thirds of the lowered viewers then still waited 10 s after the edges' return, so it was not kept.

The invariant `displaced_precede_newcomers` fails when displaced viewers are put in the newcomers' queue. It holds without the holds for them, since a relay that refuses a resume is above its limit for newcomers too.

## Where the displaced HLS players went

At 32%, two fifths of the displaced HLS players ended their playback, against a tenth of the native viewers that were queued. In their traces each segment took about 4 s.
A holder remembers only the first relay to which it redirects. That one decided every request anew, so each segment searched the fleet again, and left a reservation of 4 s wherever it had landed.
A relay now passes a segment on as it did the previous one, unless the same segment comes again.

The same fleet, with `may_shed`, so a queued viewer counts as a drop and its segments are not owed. Each cell has missed / dropped, for seeds 1 and 2.

| Edges lost | Displaced viewers | Each segment searches | Segments follow the first; chosen | The same, and central relays pace in a large loss |
| --- | --- | --- | --- | --- |
| 8% | 960 | 0 / 1 | 0 / 1; 0 / 0 | 0 / 1 |
| 16% | 1,920 | 3 / 9 | 0 / 9; 0 / 10 | 0 / 9 |
| 24% | 2,880 | 2,058 / 61; 4,175 / 150 | 512 / 35; 1,770 / 77 | 776 / 40; 1,665 / 70 |
| 32% | 3,840 | 7,716 / 781; 9,841 / 862 | 6,429 / 502; 8,572 / 589 | 6,367 / 498; 8,202 / 737 |
| 40% | 4,800 | 12,773 / 1,665; 13,425 / 1,978 | 15,224 / 1,847; 13,978 / 1,790 | 11,966 / 1,455; 14,311 / 1,563 |

The fleet's limit is thus about 24%, where the ideal system's is 38%: the budget fills the site's link to three quarters, and a search's handshakes weigh 25 times too much on links that are scaled down.
Beyond it, each further displaced viewer adds 0.5 to 1.4 drops. At 40% the change gains nothing, since nothing is left to find.

That first kept chains of any length. In seed 83 a player then took four redirects through overloaded edges for every segment, a second in all, and stayed 7 s late for 15 s.
Only a chain of two is kept now; the table is from before that. A holder that learnt where its session had landed would need none, but that takes a further redirect, and was not built.

I expected pacing to protect the copies from the catch-up of the displaced, and it did spare undisturbed viewers at 40%. But a paced link does not queue, so its estimate rose to 2.9 times its rate
within 3 s. `TestLossThatFillsTheSiteLinkDisturbsNobodyElse` then missed 152 to 3,168 segments on eight seeds. Without pacing, 10 of 12 seeds pass; the others have 3 misses, and 4 lowered viewers, when the edges return.

The drops at 8% and 16% are simulated stock players that lost all three holders. The browser player now has its session listed again at an entry relay, which a stock player cannot do.

## Wrong guesses

- That the displaced fit in all of the nominal free capacity. At 84% of it every edge stood at 97%, and 5 segments were missed: a viewer is 1.4% of these links, and playlists and catch-up take the rest. Lowering now begins at 80%, and not at two thirds.
- That a running relay always answers within 200 ms. When a region's viewers return from their own outage, retransmissions fill its edges' queues, and probes were lost for up to 0.8 s. A peer that has just answered for its viewers gets 1.25 s.
- That a peer always answers once before that. With half of all viewers offline for 2 s, 6 of 12 seeds lowered 1 to 11 of them. A relay that has suddenly lost viewers itself now allows every peer 1.25 s, which left 2 of 12.
- That this was all of that case. Those edges also cut their link estimates, were demoted, and handed viewers off, which the rule for slow machines then lowered. That rule now needs demoted relays in two domains; with the condition on handoffs alone, a congested cloud relay still had two viewers lowered. The false cuts remain, and cost about 35 segments before and after.
- That the hints show the free capacity. An unsteady relay advertises none, so during a shortage of the site's link a half-empty cluster looked full, and seed 4 lowered one viewer. A relay now also goes by its own free share.
- That relays which hand viewers off for a lost upstream could be counted one by one. They answer probes, so no sample finds the rest, and the first viewers took the reserve: 11 and 58 misses. Each now counts as two.
- That any handoff for a lost upstream shows a relay that is cut off. In `cloud-reclaim` with real processes the site's link shed small streams, and 3 of their viewers were lowered. Only a main stream counts now.
- That `TestLossThatFillsTheSiteLinkDisturbsNobodyElse` was fixed because it passed. It passes on 3 of 6 seeds, and is an expected failure again.

## Left

A relay that answers no probe may still serve its viewers. With one region's edges cut from the other edges only, and 30% of its viewers offline for 2 s, 7 were lowered with real processes.
A stall of 0.5 s in the region of one paused edge lowered 5 and 6 of that edge's viewers in the simulator. A longer timeout would spend the displaced viewers' deadline.

An HLS player that has lost only the cloud relay of its segments keeps its rendition: its new holder cannot know that relay. Tickets name a relay by 12 bits, so in a fleet of 1,600 a viewer that leaves a healthy relay
during a large loss is lowered if a failed one shares its tag.
