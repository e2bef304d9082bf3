# A burst of HLS joins took the failover reserve

**Found by:** a model testing the core.

**How it showed:** 250 players joined within a second and requested their playlists 0.7 s later. 203 were admitted where 85 fit, and 43 of them later got 503. A killed edge then left 10 of its 15 native viewers in the queue.

**Cause:** Beyond 15% of the link, the oldest unused reservation went to the next newcomer. Its session stayed valid, and reserved as a resume at its first segment.
Likewise, a cloud relay released a reservation after 4 s, while the player still waited for a keyframe at the holder of its playlists.

**Fix:** A relay holds every reservation until its use or its timeout, which at a cloud relay includes the keyframe interval. The bound of 15% applies only after more than that has expired unused,
and only to the responsible client if there is a single one. It then releases the newest reservations, so that the others remain an unbiased sample of whether joins fetch.

The first version kept 52 of 200 real newcomers queued during a flood: its releases counted as a sudden loss of viewers, which is withheld while a queue stands. Neither they nor the expiry of an unused reservation count now; the expiries alone kept newcomers queued intermittently on links of 16 Mbit/s.

Two models testing the fix found more. Bursts from one client every 11 s queued 27 of 70 newcomers, so a single source now stays limited for 30 s (`hls-join-bursts-queue-newcomers.py`).
15 preloads per edge made a real burst 6 s later count as a flood, so 5 s without a join now end a flood of many clients (`hls-burst-after-unused-joins-takes-reserve.py`).

**Cost:** A flood can fill a relay until its first reservations expire. At 1,000 joins a second on 2 Gbit/s, joins were queued from the 4th to the 6th second, and none of 200 newcomers from the 12th on.
At 85 a second on four links of 16 Mbit/s, newcomers were queued for the first 4 to 5 s.

**What remains:** Real players that cannot be told from a flood (it has many clients, or their address and `User-Agent`) still reserve as resumes while it lasts, and for up to 10 s after it (30 s for a single source).
So does a player that starts over 4 s after `index.m3u8`. Refusing such a player at its first segment would not help, since every other relay honours its ticket.
`test/faults/history/hls-burst-during-flood-is-refused.py` is an expected failure. 547cd82 fails it too (105 of 250 players).
No answer to `index.m3u8` passes both it and `TestDetectedFloodHoldsLittleAndNotForLong`: one requires that joins which cannot be told from the flood are all admitted, and the other that they are not.

**Tests:** `TestBurstOfJoinsIsAdmittedOnlyWithReservations`, `TestFloodOfOneClientLeavesOtherJoinsTheirReservations`, `TestCloudRelayHoldsAReservationDuringTheWaitForAKeyframe` and `TestFloodIsNoSuddenLossOfViewers` fail without the fix.
`TestDetectedFloodHoldsLittleAndNotForLong` checks the bound from the first expiry on, and [a later fix](hls-first-unused-joins-fill-link.md) covers the time before. `test/faults/history/hls-join-burst-takes-reserve.py` failed before the fix, and passed 3 of 3 runs with it.
