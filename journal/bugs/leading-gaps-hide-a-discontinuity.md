# Two playlists of one session disagreed on a discontinuity

**Found by:** a run of `TestHLSViewerStepsDownToALaterLadder` on 004142e8, while other clusters overloaded its cores.

**How it showed:** Relays lost their links, and the player resumed five times around a change of ladder. One playlist had gaps up to number 63848293, all with discontinuity number 2.
The next listed 63848292 with number 1, and 63848293 with number 2. hls.js reported `discontinuity sequence mismatch (2!=3)`.

**Cause:** Inferred from the playlists, not traced: leading gaps take the discontinuity number of the first segment that a relay has, also where they stand for an earlier epoch. Whether 547cd82 does this too is unknown.

**Fix:** Open, and not attempted yet.

**Tests:** None shows it reliably. That test passes on idle cores.
