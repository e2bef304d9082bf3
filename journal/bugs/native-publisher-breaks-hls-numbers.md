# A native publisher's payloads can make HLS numbers fall (open)

**Found by:** a model listing the promises.

**How it showed:** After a takeover that ignored `first_number`, a player's last number fell from 1006 to 1002. After a pause of 9 s that the payloads did not state, it fell from 1013 to 1009.

**Cause:** The numbers are in the payload, so that a relay without history agrees with the others. `vokalo publish` and RTMP write them correctly.

**Fix:** None. A relay that continues its own numbers, as it does for a player with one holder, disagrees with every relay that starts later.
The capture time would show a pause only against the epoch's first segment, which such a relay lacks. A gateway that rewrote the numbers would store other bytes than it acknowledges.
One attempt was built and not kept: a relay whose numbers were above the payload's kept its players instead of answering 410. Both cases then passed,
but the fall came at the player's next change of relay instead (1023 to 1017, and 1020 to 1015), where nothing announces it.
A gateway could refuse a segment whose number is too low. That was not built: the Go clients of 5e76e0c and 65937c9 do not know `first_number`, so their broadcasts would end, and a pause would end one too.
A fix needs an offset for each segment that both halls agree on, beside the payload, which changes the links and the log.

**Tests:** `test/faults/access/native-publisher-breaks-hls-numbers.py` is expected to fail, also with `TRIGGER=pause`.

**Since fixed** by [the stored timeline](../stored-timeline.md).
