# The tickets of small streams have no order across relays (open)

**Found by:** the checker's scenario `queue`, in 1 of 3 runs: 3 of one stream's 4 admissions overtook an older ticket.

**Cause:** Viewers of other streams pass a dominant stream's queue, into 1% of each edge's link. Their tickets are left out of the waits that a relay reports, and are never sent to wait elsewhere.
So each relay serves its own oldest, and a ticket waits for a departure at its relay.

**Tried:** A relay redirects its oldest such ticket to an edge whose hint shows that capacity. The deterministic simulator ran 5 edges under a standing queue, with three seeds for each cell:

| Queued viewers of small streams in a run | Admissions that overtook by 10 s, before | With the redirect |
| --- | --- | --- |
| About 20 | 2 of 27 | 1 of 35 |
| About 60 | 23 of 56 | 26 of 59 |

It was not kept. Where every relay has such tickets, its own take a departure before the next hint shows it.

**What a fix needs:** A second served wait in the reports and hints, for these tickets alone, and [the transfer](queue-unordered-across-relays.md) by that figure. That changes the heartbeat's format.

**Tests:** `TestOlderTicketOfASmallStreamAtAnotherRelayIsAdmittedFirst` is an expected failure.
