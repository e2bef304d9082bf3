# Drains, and changes without a request ID, were confirmed although a restore would lose them

**Found by:** models testing the directory's fixes, by reading.

**How it showed:** With no origin saving checkpoints, `drain` and `undrain` answered 200, and other changes without a request ID 202, which `curl -f` takes for a success. A drain that began before the upgrade was in no checkpoint. `undrain` answered 409 for a relay that had been killed in its shutdown, and its next process drained again.

**Cause:** The seal counted as a drain's confirmation, although `--no-wait` returns before it. 202 was chosen because the CLI of 547cd82 retries every 5xx. `OperatorDrains` changed only with a node's state. `IsStopping` was cleared only by the next activation.

**Fix:** Both calls wait for the checkpoint like other changes, a drain only until the seal. The final answer without an ID is 424. The upgrade lists the running drains. `undrain` of a stopping relay whose lease has expired applies to its next process; the silent one may only be cut off, and keeps draining.

**Cost:** A drain's answer takes up to about 0.6 s longer. With every origin down, `node drain` fails unless the relay seals within 15 s, although the drain continues.

**Tests:** `TestDrainIsConfirmedOnlyOnceItIsSavedOrSealed`, `TestUnsavedChangeWithoutIDGetsFinalAnswer`, `TestDrainFromBeforeTheUpgradeOutlastsRestore`, `TestUndrainAppliesToSuccessorOfKilledProcess`, each seen failing without its fix.
