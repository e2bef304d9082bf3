#!/usr/bin/env python3
"""B4, AD3: newcomers are queued under overload, in a queue that belongs to the cluster.

An idle cluster has three edges. 18 processes of `vokalo watch` join with all three as entry relays, and have 20 s for a first segment.
Trigger: edge-0 is cut off from the site, and its viewers can still reach it. CONTROL=1 omits the cut."""

import subprocess
import time

from harness import (
    BINARY,
    HIGH,
    IS_CONTROL,
    ROOT,
    Seller,
    deploy_cluster,
    kill_node,
    nodes,
    processes,
    report_verdict,
    run_binary,
    send_in_background,
    wait_until_ready,
)

GROUP_ID, VIEWER_COUNT, TIMEOUT = 4242, 18, 20
addresses = deploy_cluster(("central-0", "central-1", "edge-0", "edge-1", "edge-2"))
# nft identifies the sockets of edge-0 by its group.
kill_node("edge-0")
processes["edge-0"] = subprocess.Popen([BINARY, "relay", "--config", f"{ROOT}/edge-0.yaml"], stderr=subprocess.DEVNULL, group=GROUP_ID)
wait_until_ready(("edge-0",))
send_in_background(Seller(addresses[0], "shop", "shop", (HIGH,)), 120)
time.sleep(4)
if not IS_CONTROL:
    ports = ", ".join(node["address"].split(":")[1] for node_id, node in nodes.items() if not node_id.startswith("edge"))
    subprocess.run(
        [
            "nft",
            "add table inet cut; add chain inet cut output { type filter hook output priority 0; }; "
            f"add rule inet cut output meta skgid {GROUP_ID} tcp dport {{ {ports} }} ct mark set 1; add rule inet cut output ct mark 1 drop",
        ],
        check=True,
    )
time.sleep(5)
for index in range(VIEWER_COUNT):
    entry_urls = ",".join(f"http://{addresses[2 + (index + offset) % 3]}" for offset in range(3))
    with open(f"{ROOT}/viewer-{index}.log", "wb") as log:
        processes[f"viewer-{index}"] = subprocess.Popen(
            [BINARY, "watch", "shop", "--relay", entry_urls, "--count", "1"], stdout=log, stderr=log
        )
time.sleep(TIMEOUT)
waiting = [index for index in range(VIEWER_COUNT) if processes[f"viewer-{index}"].poll() is None]
print(run_binary("status", check=False).stdout.decode())
if waiting:
    with open(f"{ROOT}/viewer-{waiting[0]}.log") as log:
        print(log.read())
report_verdict(
    [f"{len(waiting)} of {VIEWER_COUNT} newcomers have no video after {TIMEOUT} s, while two edges are idle"] if waiting else [],
    f"all {VIEWER_COUNT} newcomers got a segment",
)
