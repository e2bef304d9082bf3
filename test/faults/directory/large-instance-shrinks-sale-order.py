#!/usr/bin/env python3
"""SC9: a sale that is announced 100 s ahead opens with capacity for its audience.

node_mbps is 20, which is right for every instance that the provider launches for the sale. Their boots take 60 s.
Trigger: one instance of a larger type, with 100 Mbit/s, still runs for an earlier sale. With CONTROL=1 it has 20 Mbit/s too."""

import time

from harness import IS_CONTROL, Broadcaster, deploy_cluster, get_status, log_message, report_verdict, wait_until
from mock_cloud import MockCloud, add_sale, list_cloud_states

VIEWER_COUNT, VIEWER_MBPS = 400, 1
cloud = MockCloud(quota=40, node_mbps=20)
cloud.node_mbps = 20 if IS_CONTROL else 100
deploy_cluster(("central-1", "central-2", *(f"edge-{index}" for index in range(1, 7))), 20, cloud.settings, 1)
Broadcaster("central-1", "star", (("high", VIEWER_MBPS * 10**6),)).start_sending()
time.sleep(2)


def format_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_time))


add_sale("early", format_time(time.time() + 10), 85, "1M")
wait_until(lambda: (states := list_cloud_states()) and set(states.values()) == {"active"}, "instance for the earlier sale")
time.sleep(3)
log_message("instances for the earlier sale:", list_cloud_states())
cloud.node_mbps, cloud.boot_time = 20, 60
opening_time = int(time.time()) + 101
log_message(add_sale("star", format_time(opening_time), VIEWER_COUNT, f"{VIEWER_MBPS}M"))
while time.time() < opening_time:
    time.sleep(min(10, max(0, opening_time - time.time())))
    autoscaler = get_status()["autoscaler"]
    capacity = autoscaler["capacity"] * 8 / 1e6
    log_message(f"capacity {capacity:.0f} Mbit/s, target {autoscaler['target_count']}, {len(cloud.list_instances())} instances")
message = f"the sale opens with {capacity:.0f} Mbit/s for an audience of {VIEWER_COUNT * VIEWER_MBPS} Mbit/s"
report_verdict([message] * (capacity < VIEWER_COUNT * VIEWER_MBPS), message)
