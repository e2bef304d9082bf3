#!/usr/bin/env python3
"""`vokalo node drain` must not report a cloud relay as sealed while a viewer is attached to it (SC1).

The drain waits for a viewer that follows no handoff, and the directory is restored meanwhile as docs/guides/recovery.md describes.
With CONTROL=1 the replicas restart with their disks. The provider command is a local mock.
Usage: drain-confirms-cloud-relay-in-restore.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import http.client
import json
import signal
import threading
import time

from mock_cloud import MockCloud
from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    Client,
    deploy_cluster,
    get_output,
    get_status,
    list_acks,
    log,
    nodes,
    report_verdict,
    restore_directory,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
)


def read_session(response: http.client.HTTPResponse) -> None:
    while response.read1(65536):
        read_times.append(time.monotonic())


deploy_cluster()
instance_id = MockCloud().order_instance("shop")
publisher = start_publisher("shop", "--clip")
wait_until(lambda: list_acks(publisher), "ack")
connection = http.client.HTTPConnection(nodes[instance_id]["public"], timeout=60)
connection.request("GET", "/v1/streams/shop/live?pin=1")
response, read_times = connection.getresponse(), []
assert response.status == 200, response.status
threading.Thread(target=read_session, args=(response,), daemon=True).start()
drain = Client("node", "drain", instance_id)
wait_until(lambda: any("1 viewers" in line for _, line in drain.lines), "progress line of the drain")
time.sleep(2)
if IS_CONTROL:
    for node_id in REPLICAS:
        stop_node(node_id, signal.SIGKILL)
    for node_id in REPLICAS:
        start_node(node_id)
else:
    restore_directory()
wait_until(lambda: get_status().get("ready"), "ready status")
time.sleep(3)
node = json.loads(get_output("node", "list", "--tier", "cloud", "--json"))[0]
is_attached = time.monotonic() - read_times[-1] < 2
log(f"drain: exit status {drain.process.poll()}, last line {drain.lines[-1][1]!r}")
log(f"{instance_id} is {node['state']} with {node['last_report']['viewer_count']} viewers; the viewer receives records: {is_attached}")
report_verdict(
    [f"node drain exited with 0, and {instance_id} is {node['state']} and still serves its viewer"]
    if drain.process.poll() == 0 and is_attached
    else [],
    "node drain has not reported a relay with a viewer as sealed",
)
