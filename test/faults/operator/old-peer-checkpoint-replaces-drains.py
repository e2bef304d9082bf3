#!/usr/bin/env python3
"""OP3: a confirmed drain continues after a restore of the directory.

The upgrade from 547cd82 follows the changelog's order. The drain waits for a viewer that follows no handoff.
origin-b0 is upgraded and has saved the drain, and origin-a0 is not upgraded yet. Trigger: origin-b0 is paused during one later change,
and continues once the directory is lost. CONTROL=1 leaves the pause out. Needs PREVIOUS_BINARY."""

import http.client
import json
import signal
import threading
import time

from operator_harness import (
    BINARY,
    IS_CONTROL,
    REPLICAS,
    deploy_previous_release,
    get_output,
    get_status,
    list_acks,
    nodes,
    processes,
    report_verdict,
    restart_node,
    restore_directory,
    run_command,
    start_publisher,
    wait_until,
    wait_until_healthy,
)

deploy_previous_release(("central-1", "central-2", "edge-1"))
for node_id in [*REPLICAS, "origin-b0"]:
    nodes[node_id]["binary"] = BINARY
    restart_node(node_id)
    time.sleep(1)
wait_until_healthy()
publisher = start_publisher("shop", "--kbps", "100,200,300")
wait_until(lambda: list_acks(publisher), "ack")
connection = http.client.HTTPConnection(nodes["edge-1"]["public"], timeout=60)
connection.request("GET", "/v1/streams/shop/live?pin=1")
response = connection.getresponse()
assert response.status == 200, response.status
threading.Thread(target=lambda: all(iter(lambda: response.read1(65536), b"")), daemon=True).start()
run_command("node", "drain", "edge-1", "--no-wait")
time.sleep(3)
if not IS_CONTROL:
    processes["origin-b0"].send_signal(signal.SIGSTOP)
time.sleep(0.7)
run_command("sale", "add", "shop", "--opens", "2d", "--viewers", "10")
for node_id in REPLICAS:
    processes[node_id].kill()
processes["origin-b0"].send_signal(signal.SIGCONT)
time.sleep(6)
restore_directory()
wait_until(lambda: get_status().get("ready"), "ready status")
time.sleep(3)
state = json.loads(get_output("node", "list", "--tier", "edge", "--json"))[0]["state"]
report_verdict([f"edge-1 is {state} after the restore"] * (state != "draining"), "the drain continues")
