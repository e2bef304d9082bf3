# Full parents kept new relays empty, and queued viewers of ended shows

**Found by:** a model testing the fix of [newcomers-overbook-parents.md](newcomers-overbook-parents.md). No release had it.

**How it showed:** With two parents at 38% from a long tail, a relay that started in a sale admitted none of 60 queued viewers, and a restarted edge stayed empty. Newcomers waited for a small parent while the other was 5% used. Newcomers to ended shows were queued without end.

**Cause:** A subscription for a sale's crowd was refused like one for a single viewer. Only a stream's first holder was considered. The refusal came before the edge had the stream's status.

**Fix:** A stream with 40 recent requests, or 10 moves, and a fifth of a relay's requests is exempt. A new route prefers a holder that is not full. The status is always asked for, and that subscription does not linger at a full parent, where it reserves the lowest rendition.

**Cost:** A sale's subscriptions can take the parents' reserve until the directory adds holders, but [no more](crowds-overbook-parents.md). A stream whose first holder is full can be read twice from the halls.

**Tests:** `TestCrowdAddsItsStreamAtAFullParent`, `TestFullParentIsAskedForTheStatus`, `TestStreamIsAddedAtAHolderThatIsNotFull`, `TestStatusSubscriptionDoesNotLingerAtAFullParent`, and in `test/faults/history` `new-relay-unused-behind-full-parents.py`, `reserve-not-refilled-behind-full-parents.py`, `small-central-queues-newcomers.py` and `ended-show-stays-queued-behind-full-parent.py`.
