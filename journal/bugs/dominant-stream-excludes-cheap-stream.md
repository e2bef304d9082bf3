# On small links a sale excluded the viewers of cheap streams

**Found by:** a model testing the core.

**How it showed:** Relays of 40 Mbit/s were full of a sale at 2.56 Mbit/s. Viewers of a 64 kbit/s stream stayed queued, although the 1% for other streams was unused.

**Cause:** Every newcomer needed the typical viewer's rate free, so that cheap renditions do not overtake expensive ones. In a sale that is the sale's rate, which exceeds 1% of such a link.

**Fix:** While a stream is dominant, another stream's newcomer needs at most half of that 1%, or its own whole rate if that is more.

**Cost:** On such links, a relay may subscribe to a stream to learn its bitrates, and then queue the viewer. Links of over 200 times the typical rate are not affected.

**Tests:** `TestExpensiveDominantStreamDoesNotLockOutACheapOne` and `test/faults/history/dominant-stream-excludes-cheap-stream.py`.
