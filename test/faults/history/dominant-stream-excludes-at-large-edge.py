#!/usr/bin/env python3
"""AD7: a dominant stream cannot exclude other streams' newcomers.

A sale of 800 kbit/s fills a cluster with an edge of 200 Mbit/s, and 30 of its viewers wait. Twelve viewers of four streams of
64 kbit/s then enter at that edge, where 1% of the link, or 2 Mbit/s, is open to other streams.
Trigger: the second edge has 20 Mbit/s, so the first is limited by the others' reserves. CONTROL=1 gives it 200 Mbit/s."""

import time

from audience import ResumingViewer, fill_cluster, start_relay
from harness import IS_CONTROL, LOW, Seller, deploy_cluster, report_verdict, send_in_background

addresses = deploy_cluster(("central-0", "central-1"), 40)
edge, other_edge = start_relay("edge-0", 200), start_relay("edge-1", 200 if IS_CONTROL else 20)
send_in_background(Seller(addresses[0], "sale", "sale", (("source", 800000),)), 120)
shops = [f"shop-{index}" for index in range(4)]
for shop in shops:
    send_in_background(Seller(addresses[1], shop, shop, (LOW,)), 120)
time.sleep(3)
admitted = fill_cluster([*addresses, edge, other_edge], ["sale"])
waiting = [ResumingViewer([edge], "sale") for _ in range(30)]
time.sleep(4)
shop_viewers = []
for shop in shops * 3:
    shop_viewers.append(ResumingViewer([edge], shop))
    time.sleep(0.2)
time.sleep(20)
excluded = [viewer for viewer in shop_viewers if not viewer.admission_time]
summary = f"{len(excluded)} of the shops' {len(shop_viewers)} viewers are still queued after 20 s, behind {len(admitted)} of the sale"
report_verdict([summary] if excluded else [], summary)
