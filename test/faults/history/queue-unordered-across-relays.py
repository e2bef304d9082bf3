#!/usr/bin/env python3
"""AD3: older tickets are admitted first, in a queue that belongs to the cluster.

20 viewers wait at edge-0 of a full cluster. 15 s later 20 more join the queue, and 8 admitted viewers of edge-1 leave one at a time.
Trigger: the later viewers enter at edge-1. CONTROL=1 has them enter at edge-0."""

import time

from audience import ResumingViewer, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

DEPARTURE_COUNT = 8
addresses = deploy_cluster(("central-0", "central-1"), 12)
addresses += [start_relay(f"edge-{index}", 12) for index in range(3)]
send_in_background(Seller(addresses[0], "sale", "sale", (HIGH,)), 120)
time.sleep(3)
first_edge, second_edge = addresses[2:4]
admitted = fill_cluster(addresses, ["sale"])
old_viewers = [ResumingViewer([first_edge], "sale") for _ in range(20)]
time.sleep(15)
new_viewers = [ResumingViewer([first_edge if IS_CONTROL else second_edge], "sale") for _ in range(20)]
time.sleep(2)
leaving = [viewer for viewer in admitted if viewer.address == second_edge][:DEPARTURE_COUNT]
if len(leaving) < DEPARTURE_COUNT:
    raise RuntimeError(f"edge-1 has {len(leaving)} viewers, expected at least {DEPARTURE_COUNT}")
for viewer in leaving:
    viewer.stop_session()
    time.sleep(2)
time.sleep(2)
old_count, new_count = (sum(bool(viewer.admission_time) for viewer in viewers) for viewers in (old_viewers, new_viewers))
summary = f"{DEPARTURE_COUNT} departures admitted {old_count} of the 20 oldest tickets, and {new_count} that are 15 s younger"
report_verdict([summary] if new_count > 3 and old_count < 10 else [], summary)
