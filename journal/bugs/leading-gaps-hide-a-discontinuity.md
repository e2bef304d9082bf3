# Two playlists of one session disagreed on a discontinuity

**Found by:** a run of `TestHLSViewerStepsDownToALaterLadder` on 004142e8, while other clusters overloaded its cores.

**How it showed:** Relays lost their links, and the player resumed five times around a change of ladder. One playlist had gaps up to number 63848293, all with discontinuity number 2.
The next listed 63848292 with number 1, and 63848293 with number 2. hls.js reported `discontinuity sequence mismatch (2!=3)`.

**Cause:** Leading gaps took the discontinuity number of the first segment that a relay had, also where they stood for an earlier epoch. It needs no overload:
any failover to a holder without a playlist, 4 to 10 s after a reconnect or a change of ladder, showed it.

**Fix:** A segment's index tells the number at which its epoch began. That epoch began a timeline if it is not its show's first, and either its discontinuity number equals it or its ladder differs
from the previous one. Earlier gaps then get the previous discontinuity number. They keep the current initialization segment, since hls.js may load one for a gap, and the relay has no other.

Listing no gap before the epoch's start was rejected by reading: a player that was in the filler of the reconnect would not find its position.

**Open:** A relay without the earlier segments cannot derive their numbers in these cases, and some gaps then still differ from another relay's segments. An exact answer needs the recent discontinuities in the stream's status.

- Two discontinuities within the gaps, or one that skips a number.
- An input that has stated a pause, since that takes numbers.
- New encoding parameters under the same rendition names, after an earlier reopening on one timeline.
- An epoch whose first segments were never listed, such as a backlog. The gaps then have the discontinuity that much too early, and stock hls.js, which aligns pathways on it, may be off by as much.

The browser player resumes its session after such a mismatch.

**Cost:** 8 bytes for each listed item.

**Tests:** `TestLeadingGapsHaveTheDiscontinuityNumbersOfTheirEpochs` and `test/faults/hls/leading-gaps-hide-a-discontinuity.py` failed without the fix.
`TestLeadingGapsHaveOneDiscontinuityAndShiftNoTimestamp` covers extended gaps. The script is expected to fail with `RECONNECT_COUNT=2`.
