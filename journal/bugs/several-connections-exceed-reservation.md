# Several connections of one broadcast could exceed its reservation

**Found by:** the project's list of known limits.

**How it showed:** A hall stored everything that two connections of one epoch sent at once.

**Cause:** Each gateway limits only its own connection, and the origin limited only what it showed.

**Fix:** While a broadcast has several connections, the origin sums their live media time. From 30 s ahead of real time it closes each but the newest. A limit on the number of connections was rejected: half-open ones of an honest broadcaster count too.

**Cost:** One comparison for each chunk; not measured.

**Tests:** `TestOlderOfTwoSendingConnectionsIsClosed` failed without the fix.
