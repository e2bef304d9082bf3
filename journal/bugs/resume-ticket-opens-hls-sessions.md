# One resume ticket opened any number of HLS sessions

**Found by:** a model testing access control.

**How it showed:** In a full cluster, one native viewer's resume ticket admitted 25 HLS players at one relay, without a token and from the failover reserve. A killed relay's viewers then could not resume.

**Cause:** Admission took an HLS join with that ticket for a resume. A native resume replaces its earlier connection, but each HLS join adds a session.

**Fix:** An HLS join ignores `TicketResume` and `TicketDisplaced`, so its bearer is a newcomer. No client sends one there. One session for each ticket would not do: it would still trade a ticket of 10 minutes for any number of 24 hours.

**Cost:** One more MAC for a join with a queue ticket; not measured.

**Tests:** `TestResumeTicketOpensNoSessionInAFullCluster` failed without the fix. `test/faults/access/resume-ticket-opens-hls-sessions.py`.
