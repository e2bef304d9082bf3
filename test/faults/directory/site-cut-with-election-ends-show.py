#!/usr/bin/env python3
"""OP13, SL2: a show whose broadcaster waits at an edge through a cut of the site gets no stream.ended.

Trigger: the directory's leader restarts 3 s into a cut of 45 s. CONTROL=1 has the same cut, and restarts a follower."""

import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    Broadcaster,
    WebhookReceiver,
    deploy_cluster,
    get_status,
    kill_process,
    nodes,
    replica_ids,
    report_verdict,
    start_process,
    unblock_connections,
    wait_until,
)

receiver = WebhookReceiver()
deploy_cluster(("central-1", "edge-1"), directory_settings=receiver.settings)
Broadcaster("edge-1", "shop").start_sending()
wait_until(lambda: receiver.list_events("shop"), "stream.started")
leader = get_status()["leader"]
ports = ",".join(node["address"].split(":")[1] for name, node in nodes.items() if name != "edge-1")
# A mark on the connection also drops what the kernel sends after the edge has closed its socket.
rules = f"meta skgid {nodes['edge-1']['group_id']} tcp dport {{{ports}}} ct mark set 1"
table = f"table inet faults {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
subprocess.run(["nft", "-f", "-"], check=True, text=True, input=table)
time.sleep(5)  # the edge's report of streams has the broadcaster
subprocess.run(["nft", "add rule inet faults output ct mark 1 drop"], check=True)
time.sleep(3)
restarted = next(name for name in replica_ids if (leader in (name, nodes[name]["address"])) != IS_CONTROL)
kill_process(restarted, signal.SIGTERM)
start_process(restarted)
time.sleep(42)
unblock_connections()
wait_until(lambda: receiver.list_events("shop")[-1][0] in ("recovered", "started"), "return of the input")
events = [event[0] for event in receiver.list_events("shop")]
report_verdict([f"the events of one show are {events}"] * ("ended" in events), f"the events are {events}")
