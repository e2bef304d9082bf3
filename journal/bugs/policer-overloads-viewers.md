# Behind a policer, admitted viewers are overloaded again and again (open)

**Found by:** an earlier model of the link; see `journal/ledger.md`.

**How it showed:** In that model the link is overloaded for 132 s of 10 minutes.

**Cause:** A policer passes the probes' bursts, as does the link of an emptied relay, so only admitted load shows whether the rate has returned.

**Fix:** None was kept. Holding the rate for 30 s to 4 minutes after a cut that follows a raise gave 12 s of 10 minutes. That does not remove the overload, and a recovered link stays unused for up to 4 minutes, against the promised 10 s. A fix needs probes that send bytes of their own.

**Cost:** None.

**Tests:** `TestPolicerThatPassesBurstsIsCutAgain` bounds it at 20 s of a minute. `TestPolicerOverloadsItsViewersOnlyOnce` is the expected failure.
