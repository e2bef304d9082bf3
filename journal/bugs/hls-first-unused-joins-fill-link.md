# One client's first joins that never fetched queued newcomers

**Found by:** a model testing the [fix for bursts of joins](hls-join-burst-takes-reserve.md), which caused it.

**How it showed:** One client requested `index.m3u8` 150 times. A newcomer in a cluster without viewers got 503.

**Cause:** That fix holds every reservation until a flood is detected, which takes the 4 s of the first expiries.

**Fix:** Beyond 15% of the link, the reservations of one client that has requested no media playlist are revocable. Viewers of other clients, and native ones, are admitted on them, and the relay then releases the newest.
That client's further joins take none, so a burst of real players behind one address is still admitted only with reservations.

**Cost:** If those were real players, and other viewers take their capacity before their first playlist, they reserve as resumes.

**Still open:** A flood from many addresses looks like a real burst until its first expiries, and a cloud relay does not see the requests for playlists. New sellers take no revocable reservation.

**Tests:** `TestSessionsThatNeverFetchHoldLittleAndNotForLong` checks the bound from the first join on again. `test/faults/history/hls-first-unused-joins-fill-link.py` failed before the fix, and passed 3 of 3 runs with it.
