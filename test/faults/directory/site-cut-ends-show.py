#!/usr/bin/env python3
"""SL2: a show whose broadcaster waits at an edge through a cut of the site gets no stream.ended.

Trigger: the edge is cut off from every other node for CUT_SECONDS, by default 40. With CONTROL=1 the cut lasts 10 s."""

import os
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
Broadcaster("edge-1", "shop").start_sending()
wait_until(lambda: receiver.list_events("shop"), "stream.started")
ports = ",".join(node["address"].split(":")[1] for name, node in nodes.items() if name != "edge-1")
# A mark on the connection also drops what the kernel sends after the edge has closed its socket.
rules = f"meta skgid {nodes['edge-1']['group_id']} tcp dport {{{ports}}} ct mark set 1"
table = f"table inet faults {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
subprocess.run(["nft", "-f", "-"], check=True, text=True, input=table)
time.sleep(5)  # the edge's report of streams has the broadcaster
subprocess.run(["nft", "add rule inet faults output ct mark 1 drop"], check=True)
time.sleep(10 if IS_CONTROL else int(os.environ.get("CUT_SECONDS", "40")))
unblock_connections()
wait_until(lambda: receiver.list_events("shop")[-1][0] in ("recovered", "started"), "return of the input")
events = [event[0] for event in receiver.list_events("shop")]
report_verdict([f"the events of one show are {events}"] * ("ended" in events), f"the events are {events}")
