# A low `node_mbps` made the autoscaler order too many instances

**Found by:** a model testing the fixes, by reading.

**How it showed:** In the planner's fluid model, a tenth of the true rate launched 76 instances instead of 9, although running ones reported their links.

**Cause:** The capacity model bounded each instance's reported limit by the configured rate.

**Fix:** It takes the lowest link rate of the active instances if that is higher.

**Cost:** None. While no instance runs, the setting is all that the planner knows.

**Tests:** `TestReportedLinkRateCorrectsALowSetting`, seen failing without the fix.
