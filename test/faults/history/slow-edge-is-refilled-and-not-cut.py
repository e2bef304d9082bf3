#!/usr/bin/env python3
"""AD12, VW4: an edge whose link silently slows hands off the excess, and its viewers miss at most a few segments.

Two edges have 70 viewers of 1 Mbit/s, and the central relays have capacity for all those of either. The case takes 130 s.
Trigger: the link of one edge falls from 100 to 20 Mbit/s, and stays there. CONTROL=1 leaves it out."""

import os
import subprocess
import time

from audience import ResumingViewer, count_by_relay, start_relay
from harness import IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

EDGE_GROUP_ID = 101


def limit_edge_link() -> None:
    """Sends all packets of edge-0 through a queue of 200 ms at 20 Mbit/s."""
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 20mbit quantum 16000",
        "qdisc add dev lo parent 1:1 bfifo limit 500000",
    ):
        subprocess.run(["tc", *command.split()], check=True)
    subprocess.run(
        [
            "nft",
            "add table inet link; add chain inet link output { type filter hook output priority 0; }; "
            f"add rule inet link output meta skgid {EDGE_GROUP_ID} meta priority set 1:1",
        ],
        check=True,
    )


subprocess.run("ip link set lo mtu 1500 gso_max_size 16000".split(), check=True)
central_ids = ("central-0", "central-1")
addresses = dict(zip(central_ids, deploy_cluster(central_ids, 100)))
os.setgid(EDGE_GROUP_ID)  # nft identifies the edge's sockets by their group.
addresses["edge-0"] = start_relay("edge-0", 100)
os.setgid(0)
addresses["edge-1"] = start_relay("edge-1", 100)
send_in_background(Seller(addresses["central-0"], "sale", "sale", (("source", 1_000_000),)), 200)
time.sleep(3)
viewers = [ResumingViewer([addresses[f"edge-{index % 2}"]], "sale") for index in range(70)]
time.sleep(8)
if not IS_CONTROL:
    limit_edge_link()
missed_counts = []
for second in range(10, 120, 10):
    time.sleep(10)
    missed_counts.append(sum(viewer.missed_count for viewer in viewers))
    print(f"{second} s: {count_by_relay(viewers, addresses)}, {missed_counts[-1]} missed segments", flush=True)
late_miss_count = missed_counts[-1] - missed_counts[1]
summary = f"the viewers missed {late_miss_count} segments from 20 s to 110 s"
report_verdict([summary] if late_miss_count > 30 else [], summary)
