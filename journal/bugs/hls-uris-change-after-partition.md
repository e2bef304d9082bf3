# A holder listed other URIs under the same numbers after a partition of 6 s

**Found by:** a model checking clients' histories under faults.

**How it showed:** The same playlist URL listed 7 earlier numbers as leading gaps.

**Cause:** A relay without an upstream sent the session away, and removed it and its window after 3 s without a request. The player was cut off too, and came back.

**Fix:** Only a drain removes a session that early. One that was sent away is served again once the upstream is back.

For a longer cut, see `hls-listed-segments-return-as-gaps.md`.

**Cost:** Such a session stays for 9 s more, without a reservation.

**Tests:** `test/faults/history/hls-uris-change-after-partition.py` failed without the fix.
