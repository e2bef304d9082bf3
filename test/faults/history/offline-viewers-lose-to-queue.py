#!/usr/bin/env python3
"""AD4, B4: viewers that lose their own network for up to 10 s resume ahead of a standing queue.

7% of an edge's viewers are offline for 9 s. A single edge has the reserve share of 1.5%, as 600 edges do.
Trigger: newcomers are waiting in the queue. CONTROL=1 omits them."""

import time

from audience import ResumingViewer, check_offline_period, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

addresses = deploy_cluster(relay_mbps=2) + [start_relay("edge-0", 150)]
send_in_background(Seller(addresses[0], "shop", "first", (HIGH,)), 120)
time.sleep(3)
edge = addresses[2]
viewers = [viewer for viewer in fill_cluster(addresses, ["shop"]) if viewer.address == edge]
newcomers = [ResumingViewer([edge], "shop") for _ in range(0 if IS_CONTROL else 80)]
time.sleep(6)
faults = check_offline_period(viewers[: len(viewers) * 7 // 100], 9)
print(f"admitted newcomers: {sum(bool(viewer.admission_time) for viewer in newcomers)}")
report_verdict(faults, "every viewer resumed")
