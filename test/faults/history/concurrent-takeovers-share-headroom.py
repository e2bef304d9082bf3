#!/usr/bin/env python3
"""AD13, B4: a takeover whose viewers would not fit in the cluster is queued, and the earlier broadcast continues.

Six live streams are taken over at a higher bitrate, of which about two fit.
Trigger: the takeovers come within a second. CONTROL=1 spaces them by 7 s."""

import time

from audience import QueuedSeller, ResumingViewer
from harness import IS_CONTROL, deploy_cluster, report_verdict, wait_until

RELAY_IDS = ("central-0", "central-1", "edge-0", "edge-1", "edge-2", "edge-3", "edge-4", "edge-5")
addresses = deploy_cluster(RELAY_IDS, 20)
streams = [f"shop-{index}" for index in range(6)]
sellers = [QueuedSeller(addresses[index % 2], stream, (("source", 100000),)) for index, stream in enumerate(streams)]
time.sleep(2)
viewers = [ResumingViewer([addresses[2 + index]], stream) for index, stream in enumerate(streams) for _ in range(50)]
wait_until(lambda: all(viewer.cursor for viewer in viewers), "segment at every viewer")
time.sleep(10)
takeovers = []
for index, stream in enumerate(streams):
    takeovers.append(QueuedSeller(addresses[index % 2], stream, (("source", 600000),)))
    time.sleep(7 if IS_CONTROL else 0.15)
time.sleep(15)
print("takeovers:", ["accepted" if takeover.admission_time else takeover.refusal.get("message") for takeover in takeovers])
queued_count = sum(viewer.queued_resume_count > 0 and not viewer.address for viewer in viewers)
report_verdict(
    [f"{queued_count} of {len(viewers)} admitted viewers are queued 15 s after the takeovers"] * (queued_count > 0),
    "no admitted viewer is queued",
)
