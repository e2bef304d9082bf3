#!/usr/bin/env python3
"""B10, SC9: instances that are ordered for a sale must not leave the cluster with less capacity than it had without them.

Two central relays have 100 Mbit/s, and there is no edge. The owned relays hold the sale's audience, but not its margin.
The quota is 30, and an instance has 10 Mbit/s.
Trigger: the provider launches two instances, and then has no more. With CONTROL=1 it launches none."""

import time

from harness import IS_CONTROL, Broadcaster, Viewer, deploy_cluster, log_message, nodes, processes, report_verdict
from mock_cloud import MockCloud, add_sale

VIEWER_COUNT = 95
cloud = MockCloud(quota=30, node_mbps=10)
slot_numbers = "" if IS_CONTROL else "1 2"
cloud.set_hook(
    "before-launch", f'slot=; for n in {slot_numbers}; do mkdir "$directory/slot-$n" && slot=$n && break; done; [ "$slot" ] || exit 1'
)
deploy_cluster(("central-1", "central-2"), 100, cloud.settings, 1)
Broadcaster("central-1", "star", (("high", 700000),)).start_sending()
time.sleep(3)
log_message(add_sale("star", "15s", VIEWER_COUNT, "700k"))
time.sleep(15)
log_message(f"{len(cloud.list_instances())} instances")
viewers = []
for _ in range(8):
    for relay in [name for name in list(processes) if "public" in nodes[name]]:
        while (viewer := Viewer(relay, "star")).status == 200:
            viewers.append(viewer)
    time.sleep(0.5)
message = f"{len(viewers)} viewers were admitted, of {VIEWER_COUNT} announced"
report_verdict([message] * (len(viewers) < VIEWER_COUNT), message)
