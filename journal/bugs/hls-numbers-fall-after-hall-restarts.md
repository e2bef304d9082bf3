# HLS numbers fell after both halls restarted

**Found by:** a model testing long outages.

**How it showed:** An encoder with short segments that was away while the halls restarted continued 21 numbers lower. hls.js froze for 20 s.

**Cause:** A hall took the last number from its live cache only.

**Fix:** In its first hour, a hall that loads a stream without an end marker reads its last stored segment. Its age comes from the capture time, so a native publisher's wrong clock can still make the numbers jump.

**Cost:** One record is read for each such stream; not measured.

**Tests:** `TestNumbersContinueAfterBothHallsRestart` failed without the fix. `test/faults/outages/hls-numbers-fall-after-hall-restarts.py`, also with `RESTART=rolling`.
