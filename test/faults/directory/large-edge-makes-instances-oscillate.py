#!/usr/bin/env python3
"""An instance must not be scaled in while the demand, here that of an announced sale, does not fit without it (SC7, SC9).

Trigger: one owned edge has over half of the edges' rate. With CONTROL=1 two equal edges have about the same capacity. There is no fault.
Usage: large-edge-makes-instances-oscillate.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import time

from harness import IS_CONTROL, define_relay, deploy_cluster, get_status, log_message, report_verdict, start_process, wait_until_ready
from mock_cloud import MockCloud, add_sale, list_cloud_states

cloud = MockCloud(quota=20, node_mbps=100)
deploy_cluster(("central-1", "central-2"), 10, cloud.settings)
for name, mbps in zip(("edge-1", "edge-2"), (18, 18) if IS_CONTROL else (100, 10)):
    define_relay(name, mbps=mbps)
    start_process(name)
wait_until_ready(["edge-1", "edge-2"])
time.sleep(2)
add_sale("star", "90s", 80, "400k")
previous_line, activated_ids, deadline = None, set(), time.monotonic() + 50
while time.monotonic() < deadline:
    autoscaler, states = get_status()["autoscaler"], list_cloud_states()
    activated_ids.update(name for name, state in states.items() if state in ("active", "draining", "sealed"))
    line = f"capacity {autoscaler['capacity'] * 8 / 1e6:.0f} Mbit/s, target {autoscaler['target_count']}, instances {list(states.values())}"
    if line != previous_line:
        log_message(line)
    previous_line = line
    time.sleep(0.25)
launches = cloud.list_calls("launch")
terminations = {name: called_at for called_at, name in cloud.list_calls("terminate") if name in activated_ids}
replaced_count = sum(any(launched_at > called_at - 2 for launched_at, _ in launches) for called_at in terminations.values())
message = f"with constant demand: {len(launches)} launches; {replaced_count} working instances were terminated and ordered again"
report_verdict([message] if replaced_count else [], message)
