# Shared reads of recordings

**Problem.** Every request for a VOD playlist or segment read the halls, and held one of 8 or 16 slots until it was written. A clip that many open at once got 503, and the halls' load grew with its audience.

**Decision.** A relay caches 64 MiB of segments, and requests share reads. Slots are held only by a read; responses that wait to be written are bounded by 2 s of replay's rate instead.

**Deletion.** Replay must answer 404 once the command has returned.

| Option | Verdict |
| --- | --- |
| A short lifetime | Serves a deleted recording for that long, and reads each payload again as often |
| Invalidation from the view | The view has terminations, not deletions, and a cut-off relay gets neither |
| singleflight of a check | A request could join a check that began before the deletion |
| **A check that starts after the request arrives, shared by all that wait** | Exact. It costs at most 20 header reads a second for an epoch at a relay, and up to 50 ms of delay |

Playlists are shared in the same way and never cached, with each request's token filled in afterwards.

**Measured.** One run each, on a busy machine. Players fetch the playlist of a 20 s clip at 2.4 Mbit/s, and keep 3 s of buffer. A player stops at its first error. No player that finished had stalled.

| Edge | Players | 0001eadc: finished | Edge cores | Halls' cores | With the cache: finished | Edge cores | Halls' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 cores shared by all, start at once | 150 | 150 | 0.49 | 0.23 | 150 | 0.23 | 0.03 |
| The same | 600 | 231 | 0.75 | 0.31 | 600 | 0.93 | 0.04 |
| 1 core, start within 2 s | 1,000 | 289 | 0.64 | 0.44 | 319 | 0.40 | 0.04 |
| The same | 3,000 | 348 | 0.66 | 0.46 | 249 | 0.36 | 0.04 |

A further run of 1,000 on one core, beside a simulation that loaded the host, finished none: 811 were refused and 189 stalled, with the relay idle.

**A wrong guess.** The cache was expected to carry thousands on one core. It carries no more there than before, with the core 60% idle. Replay gets the rate that admission has free, and is not in the ledger,
so its own CPU time probably counts as foreign load and lowers that rate; this was not confirmed. Refusals also fall on any request, not on newcomers, so an overload stops players that had started. Both need a ledger entry for each player.
