#!/usr/bin/env python3
"""VW6, AD1: no segment is missed when a parent is killed, whatever the cluster has admitted before.

One viewer for each of 10 streams joins at each of 22 edges. The cluster may queue as many as it needs to. central-0 is then killed.
Trigger: the three central relays have 20 Mbit/s, which the edges' subscriptions fill. CONTROL=1 gives them 60 Mbit/s.
FAULT=drain drains central-0 instead."""

import os
import time

from harness import HIGH, IS_CONTROL, Seller, call_admin, kill_node, report_verdict, run_binary, send_in_background
from regional_edges import add_viewers, check_delivery, deploy_regions, list_healthy

central_addresses, edge_addresses = deploy_regions(60 if IS_CONTROL else 20, 22, 20)
streams = [f"stream-{index}" for index in range(10)]
for index, stream in enumerate(streams):
    send_in_background(Seller(edge_addresses[index], stream, stream, (HIGH,)), 120)
time.sleep(2)
viewers = add_viewers(edge_addresses, streams, 10)
time.sleep(8)
admitted = list_healthy(viewers)
print(f"{len(admitted)} of {len(viewers)} viewers are playing", run_binary("status", check=False).stdout.decode(), sep="\n")
if os.environ.get("FAULT") == "drain":
    if not call_admin("/v1/nodes/central-0/drain", "POST"):
        raise RuntimeError("the drain of central-0 was refused")
else:
    kill_node("central-0")
report_verdict(
    check_delivery(admitted, 15, "in the 15 s after central-0 left"), f"none of {len(admitted)} admitted viewers missed a segment"
)
