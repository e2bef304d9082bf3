# An operator's end at a missing shard lost `stream.ended`, or named an unused epoch

**Found by:** a model testing the operator's tools.

**How it showed:** A shard was unreachable during a restore, and `stream end --revoke` came before its return. If the seller had reconnected, show 1 got no end. Otherwise the event named epoch 101000.

**Cause:** `hasOnlyNewGrants` assumed that an operator's end had closed any earlier show, though none was open. `UsedEpoch` came from an empty record.

**Fix:** An end has closed a show only if `UsedEpoch` is set, and a later adoption sets it. Until the shard returns, the command still prints the fenced epoch, since the directory knows no other.

**Cost:** None.

**Tests:** `TestOperatorEndsTheShowOfAMissingShard`; `operator/end-at-missing-shard-omits-end.py`, also with `TRIGGER=end`.
