#!/usr/bin/env python3
"""VW5, AD4, AD5: the failover reserve holds the viewers of the largest edge.

Trigger: edge-0 has 80 of the edges' 100 Mbit/s. CONTROL=1 divides that rate equally."""

import time

from audience import check_failover, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

addresses = dict(zip(("central-0", "central-1"), deploy_cluster(relay_mbps=20)))
for index, mbps in enumerate((34, 33, 33) if IS_CONTROL else (80, 10, 10)):
    addresses[f"edge-{index}"] = start_relay(f"edge-{index}", mbps)
send_in_background(Seller(addresses["central-0"], "shop", "first", (HIGH,)), 120)
time.sleep(3)
viewers = fill_cluster(list(addresses.values()), ["shop"])
report_verdict(check_failover("edge-0", viewers, addresses), "every viewer resumed")
