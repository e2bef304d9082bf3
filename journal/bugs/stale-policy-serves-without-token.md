# A relay served without a token although its parents knew the new policy

**Found by:** a model testing outages. It was a known limit.

**How it showed:** An edge that was down at the change, or cut off from the directory, gave video 20 s later.

**Cause:** A relay learned the policy only from the directory.

**Fix:** Parents and origins send an access notice at each revision under `token`, and a relay with an older view obeys it. A notice only at a change would miss two changes between two of the source's views. It can only restrict, so a stolen parent cannot open a stream; it can close one until the relay restarts.

**Cost:** Link frame 46, which earlier releases ignore. Not measured.

**Tests:** `TestPeersAreToldWhatTheViewForbids`, `TestNoticeRestrictsOnlyAnOlderView`; `outages/stale-policy-serves-without-token.py`, 3 of 3, and 3 of 3 with `FAULT=partition`.
