# Leads that nobody has followed

Models testing the fixes left these. None has a script. "Read" means that it comes from the code alone.

## Seen once

- After both halls were refilled under retention and then rolled back to 547cd82, `/readyz` flapped. Each hall probably keeps asking the other for a placeholder.
- `history/audit` with `faults -tls` overran its timeout with "central-1 is not ready after 60 s". Its logs were lost, so a product fault is not ruled out.
- In the audit's `churn`, a third of the admissions overtake an older ticket, on 547cd82 too.
- A 10 Mbit/s edge beside one of 100 cut the capacity from 128 viewers to 43, against 74 on 547cd82.
- An MP4 with negative composition offsets keeps an offset of 30 s after a jump of 30 s is removed.
- A replica's replacement at a new address stays `discovering` until both peers have restarted.
- `ingest/long-fragments-block-site.py` failed once on cores that other clusters shared, where its relays lost their leases. It then passed 4 of 4.
- Seed 130 failed on 336f294 and passes on later commits. The cause was not found.

## Read

- A relay or leader whose clock is over 60 s slow refuses fresh tokens, including that of `vokalo status`.
- `boundIssueTimes` keeps one future `iat` for each stream.
- `startCounters` leaves `Receivers` behind in a restore. `IsStopping` outlives a killed process. A drain from before the upgrade is not in `OperatorDrains`.
- Two webhooks with one URL share a cursor, and a changed URL drops its pending events.
- A restore from a backup older than `trust retire-certificates` accepts the shared certificates again.
- A `node_mbps` that is too low makes the autoscaler order too many instances.
- In `addPlaceholder`, a lower limit can override a higher one that is still being written.
- A pipe that ends before its admission waits without a limit, and could supersede a later broadcast.
- A backfill that is disconnected while the ticket key changes gets 401. An expired token ends a show at its next reopening.
- The encoder's sender and the transcoder's goroutines do not recover from a panic.
- No hall confirms an end, so a gateway that is cut off from both delays it by 30 s. A resume whose recording is deleted gets 503 until its ticket expires.
- Offline HLS players get no hold ahead of the queue, and the sellers' queue at the relays has no order.
- A corrected show ID reverts once the ended epoch before it has expired. The player's replay fails if a segment after a discontinuity has no picture.
