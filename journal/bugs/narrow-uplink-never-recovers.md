# A publisher on a narrow uplink did not return to live

**Found by:** a model testing the clients.

**How it showed:** With 25% spare, 25 of 40 segments were on time a minute after an outage.

**Cause:** The gateway requested resends while live chunks were queued. The publisher expected a backlog to leave at twice the bitrate, so it resumed and sent it again.

**Fix:** Resends wait until the live chunks are under 200 ms late, and a backlog that leaves in real time is no stall. A first version used the drifting baseline of `delayMeter`, and the delay grew with each resend; the baseline is held between resends.

**Cost:** With 25% spare, one segment of backlog is stored about every 5 s (measured on the first version).

**Tests:** `TestResendsDelayANarrowUplinkByOneSegmentAtMost`, `TestBacklogIsAStallOnlyIfItDrainsSlowerThanRealTime`. The first version also passed once each at 1,200 kbit/s (2 s) and 1,300 (20 s). `history/narrow-uplink-never-recovers.py` failed before the fix, and passed 3 of 3 runs with it.
