#!/usr/bin/env python3
"""OP3: a confirmed drain continues after a restore of the directory.

The upgrade from 547cd82 follows the changelog's order. The drain waits for a viewer that follows no handoff.
Trigger: origin-b0 is upgraded, and origin-a0 is not yet. CONTROL=1 upgrades both. Needs PREVIOUS_BINARY."""

import http.client
import json
import os
import threading
import time

from operator_harness import (
    ADMIN_ADDRESSES,
    BINARY,
    IS_CONTROL,
    REPLICAS,
    define_node,
    define_origin,
    define_relay,
    get_output,
    get_status,
    list_acks,
    nodes,
    report_verdict,
    restart_node,
    restore_directory,
    run_command,
    run_node_command,
    start_node,
    start_publisher,
    wait_until,
    wait_until_healthy,
)

previous_binary = os.path.abspath(os.environ["PREVIOUS_BINARY"])
run_command("init", "keys", binary=previous_binary)
for (node_id, address), admin_address in zip(REPLICAS.items(), ADMIN_ADDRESSES):
    define_node(node_id, "directory", f"directory: {{shard_count: 1, admin_listen: '{admin_address}'}}", address)
define_origin("a", 0), define_origin("b", 0), define_relay("central-1"), define_relay("central-2"), define_relay("edge-1")
for node_id, node in nodes.items():
    node["binary"] = previous_binary
    if node_id in REPLICAS:
        run_node_command(node_id, "--bootstrap")
    start_node(node_id)
wait_until_healthy()
for node_id in [*REPLICAS, "origin-b0", *["origin-a0"] * IS_CONTROL]:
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
restore_directory()
wait_until(lambda: get_status().get("ready"), "ready status")
time.sleep(3)
state = json.loads(get_output("node", "list", "--tier", "edge", "--json"))[0]["state"]
report_verdict([f"edge-1 is {state} after the restore"] * (state != "draining"), "the drain continues")
