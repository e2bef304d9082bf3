# A sealed relay admitted resumes after a restart

**Found by:** the list of known bugs.

**How it showed:** A sealed edge restarted with a view from before its seal, and without the directory. It admitted 74 of 300 resumes in three starts.

**Cause:** Its parents' access notice sealed the agent's view, but admission learned of that only at the next tick, up to 250 ms later. The same link had delivered the stream's status by then.

**Fix:** The notice stops admission before the link's next frame is read.

**Cost:** None.

**Tests:** `directory/sealed-relay-admits-resume.py`, which fails without the fix.
