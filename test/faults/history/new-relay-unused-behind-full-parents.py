#!/usr/bin/env python3
"""B4, B10: a relay that arrives during a sale admits the queue. It needs one subscription, of 2% of a parent's link.

A sale fills four edges, and 60 further viewers are queued. A relay of 60 Mbit/s then starts.
Trigger: a long tail takes about 40% of the two central relays' links. CONTROL=1 leaves it out."""

import os
import time

from audience import ResumingViewer, count_by_relay, fill_cluster, start_relay
from harness import IS_CONTROL, kill_node, report_verdict
from long_tail import SALE, deploy_sale, print_status
from regional_edges import check_delivery, list_healthy

edges, viewers = deploy_sale(20, 0 if IS_CONTROL else int(os.environ.get("STREAM_COUNT", "40")), edge_mbps=45)
viewers += fill_cluster(list(edges.values()), [SALE])
newcomers = [ResumingViewer(list(edges.values()), SALE) for _ in range(60)]
time.sleep(1)
edges["edge-4"] = start_relay("edge-4", 60)
deadline = time.time() + 25
while (waiting_count := sum(not viewer.admission_time for viewer in newcomers)) and time.time() < deadline:
    time.sleep(0.2)
counts = count_by_relay(viewers + newcomers, edges)
print_status()
if os.environ.get("KILL_PARENT"):  # shows that one parent can carry all the subscriptions
    kill_node("central-0")
    print("after the kill of central-0:", check_delivery(list_healthy(viewers + newcomers), 12, "") or "no viewer missed a segment")
report_verdict(
    [f"{waiting_count} of 60 newcomers are queued 25 s after edge-4 started; viewers: {counts}"] if waiting_count > 6 else [],
    f"the queue was admitted; viewers: {counts}",
)
