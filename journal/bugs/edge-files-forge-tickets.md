# An edge's files forge tickets (open)

**Found by:** the list of known bugs.

**How it showed:** A resume ticket that is signed with a stopped edge's files is accepted by another relay.

**Cause:** Every relay issues tickets that the others accept, also after a restart while the directory is down.

**Fix:** None is possible while that holds. Such an edge has nothing but its files, so whoever has them can run it and issue what it issues. These were examined on paper:

| Change | Why it fails |
| --- | --- |
| Keep the ticket key off the disk | The edge's certificate fetches it from the directory while the edge is down. A restarted edge would also refuse every failover in a directory outage |
| A key for each relay | It names the issuer, and the stolen edge is a valid issuer until it is revoked. Relays of 547cd82 verify only the common key, so both would be valid throughout an upgrade |
| Ask the issuer or the directory at each resume | A resume follows the issuer's failure, and must work without the directory |
| Put the viewer's play token in the ticket | It would close only the bypass of the `token` policy, not of the queue. A session outlasts its token, so an expired one would have to do. Tickets have a fixed size that 547cd82 checks |

Only a key that cannot be copied, as in a TPM, separates an edge from its files. `vokalo node revoke` ends the forgery within 4.6 s.

**Cost:** None.

**Tests:** `TestFilesOfAnEdgeForgeNoTicket`, an expected failure.
