#!/usr/bin/env python3
"""AD7: a dominant stream cannot exclude other streams' newcomers.

A sale fills a cluster of relays with 40 Mbit/s, and 15 of its viewers wait at each edge. One viewer of a stream of 64 kbit/s then
enters at each edge, where 1% of the link, or 400 kbit/s, is open to other streams.
Trigger: the sale has 2.56 Mbit/s. CONTROL=1 gives it 300 kbit/s, and the relays the same links."""

import time

from audience import ResumingViewer, fill_cluster, start_relay
from harness import IS_CONTROL, LOW, Seller, deploy_cluster, report_verdict, send_in_background

addresses = deploy_cluster(("central-0", "central-1"), 40)
edges = [start_relay(f"edge-{index}", 40) for index in range(3)]
send_in_background(Seller(addresses[0], "sale", "sale", (("source", 300000 if IS_CONTROL else 2560000),)), 120)
send_in_background(Seller(addresses[1], "shop", "shop", (LOW,)), 120)
time.sleep(3)
admitted = fill_cluster(addresses + edges, ["sale"])
waiting = [ResumingViewer([edge], "sale") for edge in edges for _ in range(15)]
time.sleep(4)
shop_viewers = [ResumingViewer([edge], "shop") for edge in edges]
time.sleep(20)
excluded = [viewer for viewer in shop_viewers if not viewer.admission_time]
summary = f"{len(excluded)} of the shop's {len(shop_viewers)} viewers are still queued after 20 s, behind {len(admitted)} of the sale"
report_verdict([summary] if excluded else [], summary)
