# The independent audit

## Problem

The simulator's clients and its verifier share packages with the server, so a shared misreading of a promise would pass.
`test/audit` was written by someone who had not written the system, from `docs/` alone, with only the standard library. Its
viewer and publisher worked on their first run. The server's source was read only after that run.

## Findings

| | Finding | Found by | Fix |
| --- | --- | --- | --- |
| 1 | One viewer with `after` ahead of the stream starved every later viewer of that rendition at its relay: they share one subscription, which took the first cursor as its filter. They got heartbeats, so they did not fail over. | Reading; then reproduced from outside (no segment in 90 s) | A cursor cannot filter what was captured after the request |
| 2 | A broadcast whose last segments were acked but too late to be shown ended with no gap. One viewer had index 1 of 7, then the end record. | Reading; reproduced by `end` | The final status carries the last stored sequence, and a gap precedes the end record |
| 3 | On SIGTERM with the directory unreachable for 5 s, a relay exited with its clients attached (9 and 20 connections in two runs). The manual said 60 s. | Reading; reproduced by `session` and `removal` | The request is repeated for the 60 s while there are clients |
| 4 | An operator's end reached the broadcaster as `superseded`, in 5 of 5 runs: the origin's view is newer than the gateway's. | The first run | Fixed independently at the same time, by `OpenTerminated` |
| 5 | One resume ticket opened any number of ingest connections (the test stopped at 50), each from the failover reserve. | Reading; package test | 8 per stream and relay |
| 6 | A resend was budgeted as one second, and its answer could hold ten seconds of bytes, with the next request 320 ms later. | Reading; package test | Bytes over one second delay the next request |
| 7 | The 200,001st subscription closed the whole link, and requests for unknown names count. | Reading only | That subscription is rejected; half of the limit is kept for streams with viewers |
| 8 | No documented interface read opaque segments back, or read one hall alone. | Writing the test | `vokalo export` |
| 9 | The protocols did not state the `message` key, the index limit, the answer to a bad grant or an unknown rendition, or whether resends count as media time. | Writing the clients | Documented |

No run showed a lost or early ack, wrong bytes, a duplicate, a repeated epoch, a crash or a data race.

Two were left as they are at first: a resume after the end got 410 with no gap, and SIGTERM gives up after 60 s. See the second audit.

## Wrong guesses

- For finding 1 the first probe passed with the bug present. Its viewers joined another edge, where the stall timeout added a second
  source after 1.5 s, and any failover also clears the filter. The probe now pins both viewers to one relay, before the faults.
- Clamping the cursor to the window fails when the window is empty, and forwarding every newest segment would send duplicates to all
  edges during a failover. The capture time has neither problem.
- Suspected and found sound by reading: overflow of a chunk's `age`, the lock order in the relay, and the ack tracker after a hall's restart.

## Two test changes that were made after seeing results

- **b89b11f, `TestReserveTradesReachForFailover`.** Raising the fault from three edges to six was right: three drop nobody even with
  the small reserve, so the test no longer told the reserves apart. But "no drop" became "50 times fewer", which allows 10 (measured:
  533 and 1). The original assertion, no drop with three failures and a reserve of 4, holds and is restored beside the new one.
- **`acked_share_min: 0.95`, removed from channel-jump, second-wave and wrong-calendar.** Not as strict: with no limit on acks, these
  scenarios would pass if nothing were ever acked. The model predicts 1.0 for all three. Restored, but not confirmed by a real run.

## Runs after the fixes

All on one shared 32-core machine. The last ten seeds ran on the final code; the others preceded the fix of finding 5.

| Run | Seeds | Result |
| --- | --- | --- |
| Default, 74 to 136 s | 7, 8, 9, 14; 1 to 5, 21 to 25 | Passed |
| On 2 cores; the last two together with 12 busy loops, 116 s | 10, 12; 16, 17 | Passed |
| `-race-nodes` | 13 | Passed |
| `-timeliness -scale 3`, edge and central faults with overload | 11 | Passed; longest delay 2.04 s |
| `-timeliness -scale 3`, origin faults, drains, takeover, a paused replica | 15 | Passed; longest delay 2.02 s |

With overlapping faults the longest delay was 3.5 to 5.5 s; promise 3 does not cover those. One `-timeliness` run before the fixes,
at a load average of up to 700 and with 125 stalls of the audit itself, had delays of up to 13 s. It was not analysed further.

## The second audit

A second reader listed the promises from the README and `docs/` again, and compared them with the checks. New cases: higher bitrates
that fit, that are queued and that displace viewers; a drain with a silent broadcaster; a resume after the end; conflicting bytes with a
viewer attached. Three checks could not fail where they should: `end` excused every 410 and every operator's end, and `timeliness` missed
a viewer that never got a first segment, never resumed, or stalled until a takeover.

| | Finding | Found by | State |
| --- | --- | --- | --- |
| 10 | A viewer that resumed after the end got 410, and finished as if it had everything. That is a silent gap | Seed 101 | Fixed: the 410 carries the gap |
| 11 | After a reconnect at bitrates that did not fit, the displaced viewers resumed up to 97% of every link, and the parent duty grew on top | A 40 s version of the case, reading the relays' metrics | Fixed at `-scale 3`: their ticket is valid for about half of the reserve |
| 12 | The same at `-scale 1`, where one rendition is an eighth of a central link: other streams miss segments | Seeds 105, 107, 108 | Fixed: parents admit a subscription with its cost, and shed those that outgrow the link |
| 13 | Both halls were killed as a broadcast ended. The relay's own expiry then sent the end record with no gap for an acked segment | Seed 403; then `-faults forgotten` | Fixed: a gap covers the rest of the epoch |
| 14 | Promise 4 did not say that a takeover can lower or move its own viewers, or when a takeover counts as a reconnect | Reading | Documented |
| 15 | A takeover at higher bitrates stayed queued for ever: its grant kept the headroom of a busy moment | Seed 794664308 | Fixed: the gateway renews the headroom at each retry (`TestQueuedTakeoverOpensOnceItsAudienceFits`) |

SIGTERM's 60 s break no promise. The autoscaler terminates only an instance that is sealed, never activated or reported dead, and
`vokalo node drain` has no such timeout. A service manager kills the process in any case.

### Findings 11 and 12

The 40 s version, with `-timeliness`. A relay's delay is its `delivery_delay_seconds` after 40 s.

| Code | `-scale 3`, 3 seeds: central links reserved; their delay | `-scale 1`: runs that broke the 4 s |
| --- | --- | --- |
| Before | 95 to 103%; 0.9 to 2.8 s | 1 of 3 |
| Displaced tickets (chosen) | 60 to 75%; 0.5 to 0.7 s | 2 of 3 |
| Also only a newcomer's room on a central relay | Not run | 4 of 4, and `TestViewersFollowReopenThatExceedsTheirEdge` fails |

Wrong guess: that the displaced viewers alone overbook the parents. At `-scale 1` the parent duty does it by itself. A subscription is
admitted without its own cost. The grant's headroom adds up both holders although the preferred one takes the edges first, and it compares
sums of bitrates (7.6 times) although the watched rendition grew 12.5 times. The parent now has a limit of its own, in place of a better estimate:

| Code, side by side on seeds from 105 | Runs that broke the 4 s | Violations in them |
| --- | --- | --- |
| Before | 3 of 4 | 54, 21, 6 |
| Admit with the stream's cost, and shed what a new broadcast made more expensive | 1 of 4 | 8 |
| Also shed a subscription that grows by 5% of the link in any way (chosen) | 0 of 8 | |

The middle step is inferred to have failed because the shed relays all reached the second parent before it knew the stream's bitrates. The
margin is thin: the longest delays of the eight runs were 2.0 to 3.95 s. One rendition is a quarter of an edge's link in this case.
`-timeliness` now always runs the 40 s version.

### Runs

Several ran side by side on the 32-core machine. No run in this table recorded a stall of the audit itself.

| Commit | Run | Seeds | Result |
| --- | --- | --- | --- |
| c078d8c | Default | 102 to 104 | Passed |
| With the fix of 11, before f96d8be | Default; `-race-nodes` | 301 to 305; 306 | Passed |
| 5457748 | `-timeliness -scale 3`, all faults, split by `-faults` into five runs | 306 | Passed; longest delay 2.12 s |
| c16efad, the same product code | Default, 112 to 141 s; `-race-nodes` | 401 to 405; 406 | **403 failed** (finding 13); the others passed |
| Before and after the fix of 13 | `-faults forgotten` | 500 | Failed before, passed after |
| With the fix of 13 | Default, 106 to 127 s | 403, 501 to 505 | Passed |
| c89b53e, one machine per run | Default; `-race-nodes`; `-timeliness -scale 3` | 601 to 605, 794664308; 606; 606 | **794664308 failed** (finding 15); the others passed, longest timed delay 2.08 s |
| 7840019, one machine per run | Default; `-race-nodes`; `-timeliness -scale 3` with the origin, central, drain and takeover faults | 794664308, 701 to 719; 721; 720 | Passed |

## Parts, HLS, TLS and the playback policy

After overload control, parts, ladders and HLS had been rewritten, a reader who wrote none of it compared the documents with the
checks again. The audit gained part viewers, HLS players, `-tls`, probes of the policy, a restart of the halls within a segment, and a standing queue.
On the rewritten product the unchanged audit failed one expectation only: an unknown rendition now gets the highest, as documented. The probe
now requires that rendition.

| | Finding | Found by | State |
| --- | --- | --- | --- |
| 16 | Both halls restarted within a segment, and the broadcaster resent other bytes on the same connection. They were acked, although viewers had been shown the first ones. The gateway logged chunks only after a hall had reported demand for parts, which follows the first shown part. By reading, a resend with other chunk boundaries also passed | `-faults within`, every run | Fixed: the gateway compares the running checksum of every unacked segment (`TestChunkLogRefusesOnlyOtherBytes`) |
| 17 | The resume port recognised no broadcaster's ticket, since that was signed together with the grant. Every resume went to the entry port, behind the newcomers, and a chain exceeded 5 redirects. The listener's unit test signed a ticket that no gateway issues | Seed 2, `-tls` | Fixed: the ticket has a second signature, for the stream alone. The audit now reports any such redirect |
| 18 | After the reconnect at oversized bitrates, viewers of other streams on central relays missed up to three segments. This is finding 12's thin margin | Seed 8, `-timeliness`, twice; seed 45 after the change below | **Open**; reduced |

For 17, passing the request's headers to the listener would have kept the ticket's form. It would not have helped plain HTTP, where the
priority is set from the request line.

In 18 a full parent accepted a request, queued its cached segments, and shed the subscription at the next tick. Its links went stale, the edges
moved to the next parent, and that repeated. Node links go before viewers, so the parents' own viewers got nothing for 4 s.
The parent now applies the same limit before it sends. Wrong guess: that the rewrite had caused it.

| `-timeliness -faults oversized`, side by side on the same seeds | Failed runs | Longest delay of a run: median, highest |
| --- | --- | --- |
| 65937c9, with the audit of 572e87b | 1 of 9 | 2.85 s, 4.01 s |
| Before the change, with that audit | 0 of 9 | 2.98 s, 3.74 s |
| Before the change, with the extended audit | 0 of 18 | 2.71 s, 3.14 s |
| After it | 0 of 18 | 2.07 s, 2.92 s |

A run without a disturbance has about 2.0 s. The change does not close the finding. Of the full `-timeliness` runs at `-scale 1`, 2 of 2 failed in this
way before it, and 1 of 5 after it: ten viewers of one central relay missed segments, with up to 6.1 s between a capture and the next segment. The short runs do not
reproduce that. The inferred remaining cause is that a parent's catch-up and second-source traffic is neither reserved nor limited, and
goes before its viewers. Not tried: a minimum share of the link for a central relay's viewers, or pacing catch-up as bulk traffic.

Seed 35 failed through the audit's own fault. An operator's end cut off a half-shown segment, and `timeliness` counted the gap that promise 2
requires as a miss. It now excuses only a gap of that one segment, and only if the segment was incomplete when the end was requested.

### Runs

Each run had a 6-core machine of its own, except those in the table above and where stated.

| Product | Run | Seeds | Result |
| --- | --- | --- | --- |
| 1e30447, audit not yet extended | Default | 1 (three times), 2, 3, 4, 6, 7, 10 | **All failed** on the unknown rendition, and on nothing else |
| The same | `-faults forgotten`; `-timeliness`; `-timeliness -scale 3` | 5; 8; 9 | Passed; **failed** (18, and that rendition); **failed** (only that rendition) |
| Before the fix of 16 | Default; `-tls`; `-race-nodes -tls`; `-faults within`; `-timeliness -faults 'origin\|within'` | 1, 3; 1, 2; 10; 4; 8 | **All failed** (16; seed 2 also 17) |
| The same | `-timeliness` with `-tls -faults standing`; `-faults edge`; `-tls -faults central` | 5; 6; 7 | Passed |
| With the fix of 16 | `-tls -faults within`; `-timeliness -faults oversized` | 4; 11 to 13 | **13 failed** (18: one viewer of the oversized stream itself missed a segment); the others passed |
| With the fix of 17 | Default; `-tls`; `-timeliness -scale 3`, also with `-faults standing` | 1, 25; 1, 2, 21, 22; 23, 24 | Passed |
| The same | `-timeliness -tls` | 8 | **Failed** (18) |
| 98c3b1e, with the change for 18 | Default; `-tls`, also with `-scale 3`, or `-faults forgotten`; `-race-nodes`, also with `-tls` | 1, 38; 33, 37, 34; 32, 31 | Passed |
| The same | `-timeliness`; with `-tls`; with `-tls -faults standing` | 8; 35; 36 | **35 failed** (the audit's fault); the others passed |
| The same, three runs per machine | `-timeliness -faults 'overload\|pause edge\|oversized'` | 18 seeds | Passed; longest delay 3.03 s |
| c599f7e; 46 and 47 briefly shared a machine with 8 and 35 above | Default; `-tls`; `-race-nodes -tls` | 1 (three times), 46; 42, 47; 41 | Passed |
| The same | `-timeliness`; with `-tls`; with `-scale 3`; with `-tls -faults standing` | 8; 8, 45; 43; 44 | **45 failed** (18); the others passed |
| 78b1e67 | Default, 141 and 154 s; `-tls`; `-timeliness` with only the operator's end, a takeover or the standing queue | 1 (twice); 1, 52; 35, 51, 53 | Passed |

## One engine, one ledger and shared links

After delivery, admission and the tree's recovery had been rewritten, another reader compared the documents with the checks. No native viewer of the
audit used HTTP/2; with `-tls` half of them now do. The history now keeps the text of each refusal. No run showed a lost or early ack, wrong bytes,
a duplicate, an unmarked gap, a repeated epoch, a crash or a data race.

| | Finding | Found by | State |
| --- | --- | --- | --- |
| 19 | A central relay refused moves for 9 s after a pause. The reserve was not refilled, and viewers of the next failed edge missed a segment | `standing`, seed 1011 | Gone after 69ac953: the refusals last 2.2 s |
| 20 | A central relay that returned from a cut without subscribers refused moves until a viewer asked, and advertised no capacity, so none asked. The next failure's viewers started its 2.5 s of refusals | `standing`, seeds 1071, 1067, 1108 | Fixed in ec9bb4e |
| 21 | A viewer that leaves a cut-off edge can be redirected back to it, and loses 0.5 s each time. A relay that has just reconnected can skip segments of small streams | Seed 1067, beside 20 | See [the ledger's journal](ledger.md#a-resume-beside-a-relay-that-was-cut-off) |
| 22 | With no fault and no shared link, a gateway queued a takeover as `link_full`, a second after five broadcasters had moved to it | `-scale 3`, seed 2015 | **Open**; cause unknown |
| 23 | A resumed broadcaster's 15 old segments were acked one in 17 s, for 100 s after the last fault. 9 were unacked at the timeout. Inferred: `getResendShare` limits resends for as long as any waits, so one late verdict sustains itself | `-tls`, seed 2034 | A shard may now resend one whole stream after 19 s without a queue. That has a unit test. Three audit runs pass with it, but none of them is known to reach the condition |
| 24 | A viewer was moved with reason `drain` to a central relay just back from a pause, got nothing for 2.1 s, and missed a segment. Inferred: such moves are exempt from the check that the target is steady | `standing`, seed 3033 | **Open** |

Two failures were the checks' own. In seed 1067 the audit's HLS player took three 410s of one variant for the end of all; the other holders had
answered 503 for at least 0.45 s. It now keeps trying, and 3 s of 503s fail. In chaos seed 3023 a draining edge was killed, restarted and sealed, and the
judge counted a viewer of the dead process as attached. That is not corrected.

The margin under a standing queue has shrunk: the longest delay was 2.0 s in three runs of 5e76e0c, and is 2.2 to 3.3 s in the runs that pass.

### Runs

Each had an 8-core machine of its own, except where stated. `standing` is `-timeliness -tls -faults standing`, and `race` is `-tls` with `-race` nodes.

| Product | Runs and seeds | Result |
| --- | --- | --- |
| 5e76e0c | `standing` 1011, 1041, 1042 | Passed. Chaos 3023 was started, and its result not read |
| 764b9c9, viewers without HTTP/2 | Default 1003, 1030; `forgotten` 1007; `-tls` 1001, 1002, 1004, 1012; `race` 1005, 1006; `-timeliness` 1014, with `-tls` 1013, with `-scale 3` 1008, 1009; `standing` 1010, 1011; chaos 1020 to 1029, 1032, 1034, 1036, 1038 | **1011 failed** (19) |
| 764b9c9, on a busy machine | `-tls`, two edge faults, 1040 | Passed |
| 9f85d52 | `standing` 1041 to 1046 | Passed |
| 27ee3d5 | `standing` 1011 (twice, once on 4 cores), 1054 to 1057; `-tls` 1052; `race` 1053 | Passed |
| The same, with 32 more HLS players on all streams | `-timeliness -tls -scale 2` 1050; `-tls -scale 2` 1051 | **1050 failed**: at a takeover three players timed out, and the next holder's playlist began one number later. Longest HLS delay 3.0 s |
| b2bca32 | Default 1092; `-tls` 1063, 1081, 1084, 1090; `race` 1065, 1082; `-timeliness -tls` 1060, 1080, 1088, 1089; `-scale 3` 1085; `standing` 1061, 1067, 1069, 1071, 1083, 1086, 1087, 1091; chaos 1062, 1064, 1066, 1068, 1070, 1072 to 1074 | **1067 failed** (the audit's player), **1071 failed** (20) |
| 17d21a4; 1166 and 1168 partly shared a machine | `standing` 1067 (three times), 1101 to 1105, 1107, 1108, 1166, 1168; `-tls` 1106 | **1067 failed twice, 1108 failed** (20) |
| With the fix of 20 | `standing` 1071, 1110 to 1114; the simulator's first 16 seeds with shared links | Passed |
| 95af63f | Default 2014; `-tls` 2003, 2031, 2034; `race` 2001, 2013; `-timeliness` 2032, with `-tls` 2008, with `-scale 3` 2005, 2015; `standing` 1067, 1108, 2002, 2004, 2006, 2007, 2009 to 2012, 2016, 2017, 2030, 2033; chaos 2020 to 2026, 2028 | **2015 failed** (22), **2034 failed** (23) |
| 3a9f5c1 | Default 3031; `-tls` 3007; `standing` 3030, 3032, 3033; chaos 3020 to 3023 | **3033 failed** (24), **3023 failed** (the judge). 3001, 3003 to 3005 and 3008 were stopped for the next commit, and are void |
| de5a4c7 | `-tls` 4001, 2034; `standing` 4005, 4008; chaos 4002, 4003 | Passed. The pass of 2034 does not close 23, which depends on timing. No `race` or `-scale 3` run |
| 62eb950 | `-tls` 5001; `-timeliness -scale 3` 5002; `standing` 5003 | Passed. No `race` run |

With HLS players added to the simulator's seeds with a queue or overlapping faults, 11 of seeds 5000 to 5119 failed on 9f85d52, and 3 on 2b73f71. In 5019
and 5103 the judge counts a player that has left by a 410 as attached, since its stream is stalled. 5034 misses one segment.

### Changed checks

| Change | Verdict |
| --- | --- |
| `storeSegments` accepts any order | Justified: one report of each index and digest is still required, and the gateway records them by index |
| The store's `readBack` asks `FindGoneLimit` | Justified: only the seed with retention accepts an expired record |
| The judge skips early acks of a stream with two shards | Justified: `ack_after_both_syncs` checks every ack against its epoch's shard |
| Seeds with an operator ignore "had no target" | Hides no violation, but is wider than its reason: it covers faults of nodes too |
| No HLS players with a queue, shared links, a restore, a takeover or a slow link; 30 s for their drains | Weaker because the product fails there. Listed as open faults |
| Shared-link seeds allow misses and ended sessions, and pause no central relay at 90% ingress | Weaker because the product fails there |
| A partly recovered link must reach 0.3, not 0.4, of 0.6; a policer may be overloaded for 20 s a minute, not for one probe | Weaker, with the deleted rules. Not as strict |
| The tests of repeated isolation and of a saturated quota, and the trim's mutation, are deleted | The first went with its rule. The second has only a near successor |
| `failover_raises_no_cost` exempts a new epoch; the simulated Low-Latency player reloads a segment after a failover | Weaker, and plausible. The relay can still change rendition inside a segment |
| Browser fault tests allow a freeze of 0.3 or 1 s in place of no stall | Weaker for a kill, with harder faults and presented frames |
| A blocked reload of a stream that is not fMP4 gets a 307 every 1.3 s | Scenarios thus never meet the silent reload that real video has |

## HLS failover, resends and fewer admission rules

A reader who wrote none of it reviewed the changes from ea55010 to 1923918. **The audit was not completed on 1923918.**

| | Finding | Found by | State at 1923918 |
| --- | --- | --- | --- |
| 25 | After an upgrade to a rendition that had not arrived, a playlist went back from segments 100–106 to 100–103. A regression of 08936bc | Reading, then a test that passes on ea55010 | Fixed in e55fc3f, with that test |
| 26 | The new rendition's leading gaps can also remove listed segments from the start of a basic player's playlist | Reading, then a test. A change of ladder did the same at both ends, also at a CDN | Fixed in 750f7a2: each item is judged in the rendition in which it is listed |
| 27 | While a link queues or the gateway has no free rate, resends settle below 2% of the live rate. A single broadcaster then resends about one segment a minute, as in 23 | Reading | **Open**; not reproduced |
| 28 | A new client that resumes between two segments sends no `part`. A relay of 5e76e0c that is short of CPU then gives it whole segments | Reading | Costs only delay, during an upgrade |

### Runs

| Product | Run and seed | Result |
| --- | --- | --- |
| 80a6e55, on a busy machine; before the changes to resends and admission | `-tls` 6001 | Passed in 148 s |
| 401e5d9, on a busy machine; before the last five HLS commits | `make test-upgrade` 6002 | Passed in 217 s; longest delay 2.01 s |
| 1923918, side by side on 16 cores | `race`, `-timeliness -scale 3`, `standing` and `make test-upgrade`, all 7001 | **Void**: started too late, and stopped after about 70 s with no verdict |

No completed run checked the 4 s or used the race detector, so none confirms the fix of 24.

### Changed checks

| Change | Verdict |
| --- | --- |
| HLS players in 133 of the first 200 seeds instead of 49, on all streams and through takeovers | Stricter for HLS. The added seeds allow a drain 30 s instead of 20 s. They also lost their slow native viewers, until 2fab88c |
| The simulated HLS player is attached to no relay after an error, and only to its playlist's relay in a gap | Counts fewer attachments, but agrees with the scenarios' definition |
| A segment that is loaded again whole discards its recorded parts | Justified: only the part count is reset, so a duplicate segment still counts |
| `backlog_is_stored`; resends to a hall count as recovery; the ingress is sized without them | Stricter |
| The tests of a long cut and of a full ingress | New, but they ignore the judge's violations and broken invariants |
| The tests of one broadcaster's resend rate, and of 600 gateways' resends, are deleted | Weaker: their successor has one gateway with 200 streams |
| The test of a prompt resend now checks only the order | Follows the product, which waits for the next tick |
| The tests of whole segments under a short CPU are deleted or replaced | Justified: every admitted viewer must now get parts |
| A starved relay keeps no viewer instead of 80, with a new proportional case; the transcode limits are tested at the ledger | As strict |
| `test/cdn` measures the delay from capture | New. The 4 s is judged only with `-timed` |
| Playlist tests expect leading gaps; the directory's tests reserve ports; CI runs its steps in sequence | As strict |

## Backfills, the order of a backlog and redirected handoffs

A reader who wrote none of it reviewed the changes from 00b43c5 to c7bfacb, and e09c753 and 8528ab2. All findings come from reading, and none was reproduced from outside.

| | Finding | State at c7bfacb |
| --- | --- | --- |
| 29 | The end record preceded the backlog, and the final gap covered only what was stored by then. Later segments were acked with no gap, as in 2. A regression of f728b73 | Fixed in 1daf57c, with package tests: the gateway names its last unacked segment. A hall keeps that only in memory, and one that misses the end does not learn it |
| 30 | `stream.ended` precedes the backfill, so an export at that event can lack segments for minutes | Documented |
| 31 | A backfill that must reconnect after 10 minutes loses its unacked rest. A drain does not wait for the backlog of an encoder that has left | **Open**; listed in the open faults |
| 32 | On a full link, an HLS player's old segments went before the live ones of other viewers | Fixed for newcomers in 47e54de, without a test. **Open** for slow players |
| 33 | A handoff with five slow redirects can stop a viewer's reading for 4.2 s. The limit was 0.7 s | **Open** |
| 34 | A restarted hall that has no view yet accepts the backfill of an epoch that an operator has ended | **Open**; nothing is shown |

### Runs

On c7bfacb with seed 3109, one after another, on 8 cores of a shared machine with a load average of 7 to 11.

| Run | Result |
| --- | --- |
| `make test-upgrade` | Passed in 216 s; longest delay 2.01 s |
| `race` | Passed in 223 s; longest delay 4.12 s, under overlapping faults, which promise 3 does not cover |
| `standing` | Passed in 169 s; longest delay 2.45 s |
| `-timeliness -scale 3` | Passed in 381 s; longest delay 2.02 s. Run later, on 1daf57c and not by the reviewer. A first attempt had a timeout of 6 minutes, which is too short, and gave no verdict |

None ran the full `-timeliness` at `-scale 1`, so 18 stays open.
The eight full `-timeliness` runs at `-scale 1` that are recorded from 764b9c9 on did not show it.

### Changed checks

| Change | Verdict |
| --- | --- |
| The judge keeps the fault of a relay that carries a stock encoder | Justified: only the declared `max_missed` is allowed, and the drain is now checked |
| An HLS player depends on the relay that keeps serving its redirects | Justified: only during a download, and the removal check becomes stricter |
| `TestLastingShortageQueuesTheLeastWatchedStreams` expects a congested relay to queue a newcomer's new stream | Follows the product. As strict for admitted viewers |
| A CDN test publishes fresh segments; the race run has less parallelism | No assertion changed |
| The race run skips two tests of whole seeds | Slightly weaker; `make test` still runs them |
| The simulator checks the backlog and the losses of a broadcaster that leaves | Stricter |
| The simulator counts a backfilling broadcaster as disconnected | Weaker: promise 5 is not judged for it. No seed runs a backfill after a takeover |
| The test of earlier epochs is deleted | Justified: it went with its code, and backfills have their own |

## On the final product code

On 0b53b999 with the new seed 4101, once each, side by side on 3 to 6 cores of their own. Steal time was at most 0.2%. The gate's thirteen scenarios and its tour also passed twice on that commit, with seed 1.

| Run | Covers | Result |
| --- | --- | --- |
| `everything -tls` | RTMP, SRT, WHIP, rewinds and clips through single faults, site cuts and a surge | Passed in 431 s |
| `overlap -tls` | The same clients, with up to four faults at once | Passed in 278 s |
| `churn`, `queue` | A standing queue through faults | Passed in 189 and 337 s. The expected failure of the queue's order did not occur |
| The three runs of `make audit` | The tour with `-race-nodes -tls`, `-timeliness -scale 3` and `standing` | Passed in 177, 396 and 162 s |
| `make test-upgrade` | A loaded cluster rolls from 0001eadc | Passed in 178 s, with no miss and a longest delay of 2.05 s |

The checker [excuses two known issues](gate.md#repetitions-of-the-checks) that it used to fail on. Three second readers called that a loosening, and it is one.
