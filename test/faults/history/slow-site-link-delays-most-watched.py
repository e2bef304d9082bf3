#!/usr/bin/env python3
"""SL3: on a slow shared link the most watched streams stay on time.

Each of 5 edges has 16 viewers of one stream, and one viewer of each of 31 others. All have 250 kbit/s.
Trigger: for 60 s the egress of the site is a third of its load, with a queue of 50 ms. CONTROL=1 sets it to 200%."""

import os
import subprocess
import time

from audience import ResumingViewer, start_relay
from harness import IS_CONTROL, Seller, deploy_cluster, nodes, report_verdict, send_in_background, wait_until

EDGE_COUNT, STREAM_COUNT, BITRATE, EDGE_GROUP_ID = 5, 32, 250000, 101
# Packets with mark 1 cross a bridge. A drop there is a loss on the path, whereas TCP is told of one in its own qdisc.
subprocess.run(
    [
        "sh",
        "-ec",
        """
    ip link set lo mtu 1500 gso_max_size 16000
    ip link add name site type veth peer name inner
    ip link add name world address 02:00:00:00:00:01 type veth peer name outer
    ip link add name router type bridge
    for device in inner outer; do ip link set dev $device master router; done
    for device in site inner router outer world; do ip link set dev $device up; done
    sysctl -q net.ipv4.conf.all.route_localnet=1 net.ipv4.conf.all.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.world.rp_filter=0
    ip neighbour add 192.0.2.1 lladdr 02:00:00:00:00:01 dev site
    ip route add default via 192.0.2.1 dev site onlink table 100
    ip rule add priority 1 fwmark 1 iif lo table 100
    ip rule add priority 2 table local
    ip rule delete priority 0
""",
    ],
    check=True,
)
centrals = deploy_cluster(("central-0", "central-1", "central-2"), 400)
os.setgid(EDGE_GROUP_ID)  # nft identifies the edges' sockets by their group.
edges = [start_relay(f"edge-{index}", 200) for index in range(EDGE_COUNT)]
os.setgid(0)
ports = ", ".join(node["address"].split(":")[1] for node_id, node in nodes.items() if not node_id.startswith("edge"))
subprocess.run(
    [
        "nft",
        "add table inet site; add chain inet site output { type route hook output priority 0; }; "
        f"add rule inet site output meta skgid {EDGE_GROUP_ID} tcp dport {{ {ports} }} ct mark set 1; "
        f"add rule inet site output ct mark 1 tcp sport {{ {ports} }} meta mark set 1",
    ],
    check=True,
)
for index in range(STREAM_COUNT):
    send_in_background(Seller(centrals[index % 3], f"shop-{index}", "first", (("source", BITRATE),)), 120)
    time.sleep(1 / STREAM_COUNT)
time.sleep(3)
popular_viewers = [ResumingViewer([edge], "shop-0", pin=1) for edge in edges for _ in range(16)]
other_viewers = [ResumingViewer([edge], f"shop-{index}", pin=1) for edge in edges for index in range(1, STREAM_COUNT)]
wait_until(lambda: all(viewer.cursor for viewer in popular_viewers + other_viewers), "segment at every viewer")
time.sleep(8)
rate = int((2 if IS_CONTROL else 0.33) * EDGE_COUNT * STREAM_COUNT * BITRATE * 1.05)
subprocess.run(f"tc qdisc add dev outer root tbf rate {rate} burst 32k latency 50ms".split(), check=True)
time.sleep(60)
print(subprocess.run("tc -s qdisc show dev outer".split(), capture_output=True, text=True).stdout.strip())
print(
    f"other streams: {sum(viewer.missed_count for viewer in other_viewers)} misses, "
    f"{sum(viewer.queued_resume_count > 0 for viewer in other_viewers)} of {len(other_viewers)} viewers queued"
)
missed_counts = [viewer.missed_count for viewer in popular_viewers if viewer.missed_count or time.time() - viewer.segment_time > 4]
report_verdict(
    [f"{len(missed_counts)} of {len(popular_viewers)} viewers of the most watched stream missed up to {max(missed_counts)} segments each"]
    if missed_counts
    else [],
    "the most watched stream missed nothing",
)
