#!/usr/bin/env python3
"""An announced sale without a warning must have capacity for its audience once its instances have booted (SC9).

Trigger: the sale's one instance has over half of the total rate of the edges and instances. With CONTROL=1 an instance has half
that rate, so that two are ordered. There is no fault. To save time, the boots before the opening take 2 s, and later ones 60 s.
Usage: single-large-instance-lacks-capacity.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import time

from harness import HIGH, IS_CONTROL, Broadcaster, Viewer, deploy_cluster, get_status, log_message, nodes, processes, report_verdict
from mock_cloud import MockCloud, add_sale, list_cloud_states

EXPECTED_VIEWER_COUNT, LEAD_TIME = 200, 15
cloud = MockCloud(quota=20, node_mbps=100 if IS_CONTROL else 200)
deploy_cluster(("central-1", "central-2", *(f"edge-{index}" for index in range(1, 7))), 10, cloud.settings)
Broadcaster("central-1", "star", (HIGH,)).start_sending()
time.sleep(3)
if warning := add_sale("star", f"{LEAD_TIME}s", EXPECTED_VIEWER_COUNT, "400k").get("warning"):
    report_verdict([], f"the sale has a warning: {warning}")
time.sleep(LEAD_TIME)
cloud.boot_time, autoscaler, states = 60, get_status()["autoscaler"], list(list_cloud_states().values())
log_message(f"at the opening: capacity {autoscaler['capacity'] * 8 / 1e6:.0f} Mbit/s, target {autoscaler['target_count']}, {states}")
assert states and set(states) == {"active"}, states
viewers, relays = [], [name for name in list(processes) if "public" in nodes[name]]
for _ in range(20):
    for relay in relays:
        while len(viewers) < EXPECTED_VIEWER_COUNT and (viewer := Viewer(relay, "star")).status == 200:
            viewers.append(viewer)
    time.sleep(0.5)
message = f"10 s after the opening, all relays together have admitted {len(viewers)} of {EXPECTED_VIEWER_COUNT} announced viewers"
report_verdict([message] if len(viewers) < EXPECTED_VIEWER_COUNT else [], message)
