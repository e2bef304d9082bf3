#!/usr/bin/env python3
"""VW6, SL5: no segment is missed when a parent is paused, and delivery is on time again 14 s after the last fault.

The halls have 20 Mbit/s, and have admitted 38 sellers of 400 kbit/s. Each stream has one viewer at each of 4 edges. The relays are at a fifth of their limits.
Trigger: central-0 is paused for 2 s. FAULT=cut instead partitions edge-0 from central-0 for 5 s. CONTROL=1 omits the fault."""

import os
import signal
import subprocess
import time

from harness import (
    BINARY,
    HIGH,
    IS_CONTROL,
    ROOT,
    Seller,
    kill_node,
    nodes,
    processes,
    report_verdict,
    send_in_background,
    wait_until_ready,
)
from regional_edges import add_viewers, check_delivery, deploy_regions, list_healthy

GROUP_ID = 4242
central_addresses, edge_addresses = deploy_regions(200, 4, 200, origin_mbps=20)
# nft identifies the sockets of edge-0 by its group.
kill_node("edge-0")
processes["edge-0"] = subprocess.Popen([BINARY, "relay", "--config", f"{ROOT}/edge-0.yaml"], stderr=subprocess.DEVNULL, group=GROUP_ID)
wait_until_ready(("edge-0",))
streams = [f"stream-{index}" for index in range(int(os.environ.get("STREAM_COUNT", "38")))]
for index, stream in enumerate(streams):
    send_in_background(Seller(edge_addresses[1 + index % 3], stream, stream, (HIGH,)), 120)
    time.sleep(1 / len(streams))  # The streams' segments end evenly over a second.
time.sleep(2)
viewers = add_viewers(edge_addresses, streams, 4)
time.sleep(6)
admitted = list_healthy(viewers)
if IS_CONTROL:
    pass
elif os.environ.get("FAULT") == "cut":
    port = nodes["central-0"]["address"].split(":")[1]
    subprocess.run(
        [
            "nft",
            "add table inet cut; add chain inet cut output { type filter hook output priority 0; }; "
            f"add rule inet cut output meta skgid {GROUP_ID} tcp dport {port} ct mark set 1; add rule inet cut output ct mark 1 drop",
        ],
        check=True,
    )
    time.sleep(5)
    subprocess.run(["nft", "delete table inet cut"], check=True)
else:
    processes["central-0"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    processes["central-0"].send_signal(signal.SIGCONT)
time.sleep(15)
early_count = sum(viewer.missed_count for viewer in admitted)
faults = check_delivery(admitted, float(os.environ.get("DURATION", "10")), "after the fault")
if late_count := sum(viewer.missed_count for viewer in admitted) - early_count:
    faults.append(f"{late_count} of those misses came over 15 s after the fault's end")
report_verdict(faults, f"none of {len(admitted)} admitted viewers missed a segment")
