#!/usr/bin/env python3
"""AD4, B4: viewers that lose their own network for up to 10 s resume ahead of a standing queue.

All viewers of a full cluster are offline for 9.5 s.
Trigger: newcomers are waiting in the queue. CONTROL=1 omits them."""

import collections
import time

from audience import ResumingViewer, check_offline_period, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

addresses = deploy_cluster(relay_mbps=5) + [start_relay(f"edge-{index}", 12) for index in range(6)]
send_in_background(Seller(addresses[0], "shop", "first", (HIGH,)), 120)
time.sleep(3)
viewers = fill_cluster(addresses, ["shop"])
newcomers = [ResumingViewer(addresses, "shop") for _ in range(0 if IS_CONTROL else 250)]
time.sleep(6)
offline_time = time.time()
faults = check_offline_period(viewers, 9.5)
delays = [viewer.admission_time - offline_time for viewer in newcomers if (viewer.admission_time or 0) > offline_time]
print("admitted newcomers by second of the outage:", dict(sorted(collections.Counter(map(int, delays)).items())))
report_verdict(faults, "every viewer resumed")
