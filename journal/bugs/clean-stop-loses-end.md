# About 3% of an encoder's clean stops were undone

**Found by:** a model testing the clients.

**How it showed:** Of 120 RTMP encoders that stopped without any fault, 2 to 6 shows ended by `timeout`, 25 s late, and half of their viewers got no end record until then. 547cd82 has this too.

**Cause:** After the stop window the publisher resumes at two gateways at once, and the winner sends the end within 1 ms. The loser's open could reach the halls after that. They put the ended epoch on air again, and took the loser's close for an interruption.

**Fix:** A hall keeps the resume of an ended epoch on standby, without a reservation, until its first chunk or query. A repeated end therefore no longer puts the epoch on air either.

**Cost:** None.

**Tests:** `TestLateAttemptOfAResumeDoesNotUndoTheEnd` and `test/faults/hls/clean-stop-loses-end.py` failed without the fix. The script passed 3 of 3.
