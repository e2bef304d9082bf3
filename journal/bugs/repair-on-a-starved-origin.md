# Repair does not finish on an origin that is short of CPU

**Found by** a run of a reduced `full-scale.yaml`: four origins with 2,000 sellers each, and the directory, on a host limited to 3.4 cores.

**How it showed.** Before any kill, all four origins were out of sync, and their CPU rose from 0.85 to 2.4 cores in all. A hall that was then down for 15 s caught up only 66 s after the load had ended. The ack p99 was 231 s. Nothing acknowledged is known to have been lost.

**What the logs show.** Repair sessions ended 6 times with "write queue is full", and 8 times because the peer's change log of 65,536 keys had overflowed. Each new session compares the whole inventory again.

**Suspected cause, not traced.** Once live ingest is over a second late, repair fetches segments that are about to arrive. The live copy is then a repeat, which costs a lookup and a read. At its least rate, repair copies about 64 small records a second.

**Fix.** A session now fetches nothing while the write queue is half full, and fetches a refused record again instead of ending. That removes the first kind of restart.
The first version of the pause looked for no missing record, so a paused hall that lacked some reported that it was in sync. A second reader found that; `TestPausedSessionIsInSyncOnlyWithoutAMissingRecord` covers it.

**What remains.** A starved hall repairs at the pacer's least rate, since live ingest has the CPU first. If it misses records faster than that, its peer's change log overflows, and the inventory is compared again.
What was copied stays copied. Acks of the missed segments wait until the load falls. The reduced `full-scale.yaml` was not run again.

With both halls on a disk that was too slow for their load, the archive's benchmark ended with a p99 of 16 to 24 s before the fix and 23 to 24 s after it, in three runs each. So the fix does not shorten acks under a standing overload.

**Tests.** `TestSessionFetchesARecordAgainThatTheWriteQueueHasRefused` and `TestSessionFetchesNothingWhileTheWriteQueueIsHalfFull` failed without the fix.
`TestSaturatedOriginRepairsAShortOutageWithinAMinute` is an expected failure.
