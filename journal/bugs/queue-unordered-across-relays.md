# The queue had no order across relays

**Found by:** a model testing the core.

**How it showed:** 20 viewers waited at one edge, and 15 s later 20 more at another. 6 of 8 departures at the second admitted the younger tickets.

**Cause:** A relay set its minimum wait from its own arrivals, and the load hints carried no age.

**Fix:** Each relay reports the age that it is serving (`served_wait`), and the hints repeat it (`served_waits`). A relay redirects its oldest native tickets to wait at a peer that serves clearly younger ones.
No capacity is held for a remote ticket. A relay of 547cd82 reports no age and is sent nobody; a leader of 547cd82 drops the field.

The first version shared each peer's budget evenly among all relays, and stopped once one old ticket waited there. 3 to 5 of the 8 departures still admitted younger tickets.
The budget is now shared by queue length, and a peer is sent old tickets until they retry four times a second more often than it can admit.

**Cost:** One more connection for each redirected ticket. Goodput by `vokalo plan`, before and after: `flash-sale` 0.980 and 0.985, `cold-burst` 0.951 and 0.951, `browser-crowd` 0.882 and 0.882.

**What remains:** The order takes a few hints to form. A relay with more free capacity than its own queue needs, as after its return, admits newcomers while older tickets spill to it.
A stock HLS player retries at the address that it was given, so it cannot wait elsewhere, and is ordered only within its relay. Redirecting its retries too, so that they raise the peer's minimum wait before they return,
still admitted 3 to 8 younger tickets at 8 departures, and was not kept. `test/faults/history/hls-queue-unordered-across-relays.py` is an expected failure.

**Tests:** `TestOlderTicketsOfAnotherRelayAreAdmittedFirst` fails without the fix. `TestTicketsOfEqualAgeStayAtTheirRelays`, `TestLoadSampleCarriesServedWaits`.
`test/faults/history/queue-unordered-across-relays.py` failed before the fix, and passed 14 of 14 runs with it, with 0 to 2 younger tickets admitted.
