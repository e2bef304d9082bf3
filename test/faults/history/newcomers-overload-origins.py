#!/usr/bin/env python3
"""AD1: newcomers never make admitted viewers miss segments. There is no fault.

The halls have 20 Mbit/s, and admit 24 sellers. One viewer of the middle rendition of each stream watches at each of 6 edges. As many
newcomers then join, whom the cluster may queue. The relays have ample capacity.
Trigger: the newcomers request the highest rendition, which no parent pulls yet. CONTROL=1 has them request the middle one."""

import time

from harness import IS_CONTROL, Seller, report_verdict, send_in_background
from regional_edges import add_viewers, check_delivery, deploy_regions, list_healthy

central_addresses, edge_addresses = deploy_regions(200, 6, 50, origin_mbps=20)
streams = [f"stream-{index}" for index in range(24)]
for index, stream in enumerate(streams):
    send_in_background(Seller(central_addresses[index % 3], stream, stream), 120)
time.sleep(2)
viewers = add_viewers(edge_addresses, streams, 4, rendition="mid")
time.sleep(5)
admitted = list_healthy(viewers)
newcomers = add_viewers(edge_addresses, streams, 5, rendition="mid" if IS_CONTROL else "high")
faults = check_delivery(admitted, 20, "after the newcomers' arrival")
print(f"{sum(bool(viewer.admission_time) for viewer in newcomers)} of {len(newcomers)} newcomers were admitted")
report_verdict(faults, f"none of {len(admitted)} admitted viewers missed a segment")
