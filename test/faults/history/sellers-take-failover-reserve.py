#!/usr/bin/env python3
"""B4, VW5, AD4, AD5: newcomers leave a failover reserve that holds the largest edge's load.

Trigger: after viewers have filled the cluster, new sellers join until each relay but edge-0 queues them. CONTROL=1 omits the sellers."""

import time

from audience import check_failover, fill_cluster, fill_with_sellers, start_relay
from harness import HIGH, IS_CONTROL, MID, Seller, deploy_cluster, report_verdict, send_in_background

addresses = dict(zip(("central-0", "central-1"), deploy_cluster(relay_mbps=5)))
addresses.update({f"edge-{index}": start_relay(f"edge-{index}", 50) for index in range(5)})
send_in_background(Seller(addresses["central-0"], "shop", "first", (HIGH,)), 120)
time.sleep(3)
viewers = fill_cluster(list(addresses.values()), ["shop"])
for node_id, address in addresses.items():
    if not IS_CONTROL and node_id != "edge-0":
        print(f"{node_id} admitted {len(fill_with_sellers(address, node_id, (MID,)))} new sellers")
time.sleep(7)
report_verdict(check_failover("edge-0", viewers, addresses), "every viewer resumed")
