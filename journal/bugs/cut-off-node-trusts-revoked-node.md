# A node that was cut off from the directory trusted a revoked node

**Found by:** the list of known bugs.

**How it showed:** It kept its links to the revoked node, and accepted new ones.

**Cause:** Revocations came only with the directory's view.

**Fix:** The directory signs the list of revocations with the grant key. Each node passes the latest list on in the heartbeats of all its links, and applies any whose signature holds, so a stolen relay can revoke nobody. A frame of its own was rejected: the history client of 547cd82 fails at an unknown type. The first version kept only the list with the highest generation. A model testing the fixes showed that this hides a restored directory's lower one, so a node keeps every list that no other covers.

**Cost:** Optional fields in the directory's and the links' heartbeats. Each new link carries the list once. A node that reaches no other node but the revoked one cannot learn of it, and a node that is cut off keeps the old ticket key.

**Tests:** For the first version, `TestRevocationOfARestoredDirectoryIsPassedOn` and `directory/revocation-not-forwarded-after-restore.py`. Otherwise `TestCutOffNodeRefusesRevokedNode` and `TestOnlyTheDirectorySignsRevocations`. The first had given its relay no link at all, so that no fix could pass it; it now has two relays that are cut off, one behind the other, and fails without the fix.
