# A parent's pause overloaded well-filled halls for good (partly fixed)

**Found by:** a model testing the core.

**How it showed:** The halls' egress was 80% used, and one parent paused for 2 s. Nearly all 152 viewers missed segments until the run ended. Segments that ended together did the same without a fault.

**Cause:** The second parent's pulls overbooked the halls for a moment. A parent reported a shard as unreachable once both halls lagged by 550 ms, so its edges moved to other parents, whose pulls added more. Each abandoned pull lingered for 3 s, and edges did not return while parents were unsteady.

**Fix:** A heartbeat says whether its link waits for the sender's own rate limit. A hall that is late for that reason counts as reachable, pulls from it do not linger, and edges return to a stream's first parent unless their own link is troubled.

| In the simulator, four seeds | Misses after a pause of 2 s | Of 5 s |
| --- | --- | --- |
| Before | 1,747 to 2,237 | 1,509 to 2,346 |
| The hall counts as reachable | 49 to 191 | 80 to 716 |
| And pulls do not linger | 0 | 69 to 851 |
| And edges return | 0 | 55 to 185 |

**Cost:** None measured. A hall of 547cd82 does not send the flag.

**Still open:** The halls feed a silent parent until its links time out after 4 s, and share their rate equally among links, so the parent that took over falls 2.5 s behind. Some viewers then miss a segment.
In one attempt a source held back its media from a subscriber that had been silent for 1.55 s. Over six seeds the misses after a pause of 5 s fell from 55 to 185 to 5 to 62, and with 1.2 s to 0 to 70.
It was not kept: it does not remove the misses, and would stop media on a link whose return path alone is late.

**Tests:** `TestShortPauseOfAParentDoesNotOverloadFullHalls`, and `parent-pause-overloads-origins.py` and `newcomers-overload-origins.py` in `test/faults/history`. `TestFullHallsRecoverFromALongPauseOfAParent` bounds the open case, and is skipped while it misses.
