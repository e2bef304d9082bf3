#!/usr/bin/env python3
"""SL2: a show whose broadcaster waits at an edge through a cut of the site gets no stream.ended.

Trigger: ten shows start in the 5 s before the edge is cut off for 40 s. With CONTROL=1 the cut begins 5 s later."""

import subprocess
import time

from harness import (
    IS_CONTROL,
    Broadcaster,
    WebhookReceiver,
    deploy_cluster,
    nodes,
    report_verdict,
    unblock_connections,
    wait_until,
)

receiver = WebhookReceiver()
deploy_cluster(("central-1", "edge-1"), directory_settings=receiver.settings, replica_count=1)
ports = ",".join(node["address"].split(":")[1] for name, node in nodes.items() if name != "edge-1")
# A mark on the connection also drops what the kernel sends after the edge has closed its socket.
rules = f"meta skgid {nodes['edge-1']['group_id']} tcp dport {{{ports}}} ct mark set 1"
table = f"table inet faults {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
subprocess.run(["nft", "-f", "-"], check=True, text=True, input=table)
time.sleep(2)  # the edge's connections are marked
SHOPS = [f"shop-{index}" for index in range(10)]
for shop in SHOPS:
    Broadcaster("edge-1", shop).start_sending()
    time.sleep(0.4)
time.sleep(5 if IS_CONTROL else 0)
subprocess.run(["nft", "add rule inet faults output ct mark 1 drop"], check=True)
time.sleep(40)
unblock_connections()
wait_until(lambda: all(receiver.list_events(shop)[-1][0] in ("recovered", "started") for shop in SHOPS), "return of the input")
ended = [shop for shop in SHOPS if any(event[0] == "ended" for event in receiver.list_events(shop))]
report_verdict([f"{ended} got stream.ended, and then stream.started"] * bool(ended), "no show has ended")
