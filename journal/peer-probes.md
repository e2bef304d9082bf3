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

## Wrong guesses

- That the displaced fit in all of the nominal free capacity. At 84% of it every edge stood at 97%, and 5 segments were missed: a viewer is 1.4% of these links, and playlists and catch-up take the rest. Lowering now begins at 80%, and not at two thirds.
- That a running relay always answers within 200 ms. When a region's viewers return from their own outage, retransmissions fill its edges' queues, and probes were lost for up to 0.8 s. A peer that has just answered for its viewers gets 1.25 s.
- That this was all of that case. Those edges also cut their link estimates, were demoted, and handed viewers off, which the rule for slow machines then lowered. That rule now needs demoted relays in two domains; with the condition on handoffs alone, a congested cloud relay still had two viewers lowered. The false cuts remain, and cost about 35 segments before and after.
- That the hints show the free capacity. An unsteady relay advertises none, so during a shortage of the site's link a half-empty cluster looked full, and seed 4 lowered one viewer. A relay now also goes by its own free share.
- That relays which hand viewers off for a lost upstream could be counted one by one. They answer probes, so no sample finds the rest, and the first viewers took the reserve: 11 and 58 misses. Each now counts as two.
- That any handoff for a lost upstream shows a relay that is cut off. In `cloud-reclaim` with real processes the site's link shed small streams, and 3 of their viewers were lowered. Only a main stream counts now.
- That `TestLossThatFillsTheSiteLinkDisturbsNobodyElse` was fixed because it passed. It passes on 3 of 6 seeds, and is an expected failure again.

## Left

An HLS player that has lost only the cloud relay of its segments keeps its rendition: its new holder cannot know that relay. Tickets name a relay by 12 bits, so in a fleet of 1,600 a viewer that leaves a healthy relay
during a large loss is lowered if a failed one shares its tag.
