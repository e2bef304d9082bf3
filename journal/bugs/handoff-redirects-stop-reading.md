# Slow redirects of a handoff stopped a viewer for 4.2 s

**Found by:** an earlier audit by a model, from the code.

**How it showed:** It was not seen on real processes.

**Cause:** Each of six requests had its own 700 ms.

**Fix:** All of them have 2.1 s. A bound of 1.4 s failed the existing test of a chain that makes progress.

**Cost:** A longer chain is declined, and the relay repeats the handoff.

**Tests:** `TestSlowRedirectsOfAHandoffHaveATotalTimeout`.
