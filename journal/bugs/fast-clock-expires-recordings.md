# A hall with a fast clock deleted its recordings

**Found by:** a model testing storage.

**How it showed:** With a retention of 7 days, a hall that started with a clock 8 days fast deleted its whole log in 5 s. Repair does not copy expired records back, so the status was clean, and replacing the other disk lost acked segments. 547cd82 has this too.

**Cause:** Retention compared the files' times with the local wall clock alone.

**Fix:** The leader sends origins the median of the cluster's wall clocks. Retention goes by the earlier of that and the local clock, and waits for the first reply after a start. The sample advances with the monotonic clock, so a step during an outage of the directory has no effect. It cannot help if most clocks are fast. Files that were written under a slow clock can expire early after a restart, but not before the files that precede them. What was deleted before this fix stays so.

**Cost:** One optional field in a reply. A hall that starts while the directory is down deletes nothing until that is back.

**Tests:** `TestRetentionIgnoresTheLeadOfTheLocalClock`, `TestClockLeadFollowsTheLatestReply`, `storage/fast-clock-expires-recordings.py`.
