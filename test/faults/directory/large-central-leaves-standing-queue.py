#!/usr/bin/env python3
"""While viewers are queued and the quota has room, the autoscaler must order instances (SC6).

Trigger: the central relays have a much higher link rate than the edges. With CONTROL=1 they have twice an edge's rate.
There is no fault and no sale. Boots take 2 s. The viewers are `vokalo watch` processes, which follow hints and redirects.
Usage: large-central-leaves-standing-queue.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import time

from harness import (
    BINARY,
    IS_CONTROL,
    Broadcaster,
    define_relay,
    deploy_cluster,
    get_status,
    log_message,
    nodes,
    report_verdict,
    start_process,
    wait_until_ready,
)
from mock_cloud import MockCloud, list_cloud_states

VIEWER_COUNT, DURATION, EDGE_IDS = 90, 36, [f"edge-{index}" for index in range(1, 7)]
cloud = MockCloud(quota=20, node_mbps=20)
deploy_cluster(("central-1", "central-2"), 20 if IS_CONTROL else 200, cloud.settings)
for name in EDGE_IDS:
    define_relay(name, mbps=10)
    start_process(name)
wait_until_ready(EDGE_IDS)
Broadcaster("central-1", "star", (("high", 1000000),)).start_sending()
time.sleep(2)
for index in range(VIEWER_COUNT):
    start_process(f"viewer-{index}", [BINARY, "watch", "star", "--relay", "http://" + nodes[EDGE_IDS[index % 6]]["public"]])
    time.sleep(0.1)
queued_counts = []
for _ in range(DURATION // 3):
    time.sleep(3)
    status = get_status()
    autoscaler, tiers = status["autoscaler"], status["tiers"].values()
    queued_counts.append(sum(tier["queued_viewer_count"] for tier in tiers))
    log_message(
        f"{sum(tier['viewer_count'] for tier in tiers)} admitted, {queued_counts[-1]} queued; "
        f"demand {autoscaler['demand'] * 8 / 1e6:.0f} Mbit/s, capacity {autoscaler['capacity'] * 8 / 1e6:.0f} Mbit/s, "
        f"target {autoscaler['target_count']}, instances {list(list_cloud_states().values())}"
    )
message = (
    f"after {DURATION} s, {queued_counts[-1]} of {VIEWER_COUNT} viewers are queued, with {len(cloud.list_instances())} of 20 instances"
)
report_verdict([message] if min(queued_counts[-5:]) > 0 else [], message)
