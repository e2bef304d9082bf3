# The dashboard called a change that was in force "Refused"

**Found by:** a model reading the dashboard's code.

**How it showed:** Only in a unit test. If the request for an ID fails and no origin saves the change, the answer is 424. The dialog said "Refused", and offered to repeat the change.

**Cause:** It took every status below 500 for a refusal.

**Fix:** It shows 424 as done with a warning.

**Cost:** None.

**Tests:** `web/test/actions.test.mjs`.
