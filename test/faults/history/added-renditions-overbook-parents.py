#!/usr/bin/env python3
"""AD1: newcomers never make admitted viewers miss segments. There is no fault.

One viewer of the lowest rendition of each of 10 streams watches at each of 22 edges. As many newcomers then join, whom the cluster may queue.
Trigger: the newcomers request the highest rendition, which no edge pulls yet. CONTROL=1 has them request the lowest.
ARRIVAL=burst has them join at once, instead of within 5 s."""

import os
import time

from harness import IS_CONTROL, Seller, report_verdict, send_in_background
from regional_edges import add_viewers, check_delivery, deploy_regions, list_healthy

central_addresses, edge_addresses = deploy_regions(20, 22, 20)
streams = [f"stream-{index}" for index in range(10)]
for index, stream in enumerate(streams):
    send_in_background(Seller(edge_addresses[index], stream, stream), 120)
time.sleep(2)
viewers = add_viewers(edge_addresses, streams, 4, rendition="low")
time.sleep(5)
admitted = list_healthy(viewers)
arrival_duration = 0 if os.environ.get("ARRIVAL") == "burst" else 5
newcomers = add_viewers(edge_addresses, streams, arrival_duration, rendition="low" if IS_CONTROL else "high")
faults = check_delivery(admitted, 20, "after the newcomers' arrival")
print(f"{sum(bool(viewer.admission_time) for viewer in newcomers)} of {len(newcomers)} newcomers were admitted")
report_verdict(faults, f"none of {len(admitted)} admitted viewers missed a segment")
