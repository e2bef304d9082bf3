#!/usr/bin/env python3
"""After a restore from an origin's backup, `node revoke` must close the node's links and invalidate earlier tickets (AC5).

The backup predates the revocation of edge-2. The replicas and both halls lose their disks while the relays keep running, as
docs/guides/recovery.md requires. After the restore, edge-1 is revoked. With CONTROL=1 the backup follows the revocation of edge-2.
Usage: revocation-ignored-after-restore.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import http.client
import json
import re
import shutil
import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    ROOT,
    Client,
    deploy_cluster,
    format_relay_urls,
    get_data_directory,
    get_output,
    list_acks,
    list_origins,
    log,
    nodes,
    report_verdict,
    run_command,
    run_node_command,
    send_request,
    start_node,
    start_publisher,
    stop_node,
    take_snapshot,
    wait_until,
    wait_until_healthy,
)


def request_session(relay_id: str, query: str) -> tuple[int, str]:
    """Returns the status of a live request, and the ticket of its session record."""
    connection = http.client.HTTPConnection(nodes[relay_id]["public"], timeout=5)
    try:
        connection.request("GET", f"/v1/streams/shop/live?pin=1&{query}")
        response = connection.getresponse()
        if response.status != 200:
            return response.status, ""
        return 200, json.loads(response.read(int.from_bytes(response.read(5)[1:], "big")))["ticket"]
    finally:
        connection.close()


def revoke_first_node() -> None:
    stop_node("edge-2", signal.SIGKILL)
    run_command("node", "revoke", "edge-2")
    time.sleep(5)


deploy_cluster(("central-1", "central-2", "edge-1", "edge-2"))
run_command("policy", "set", "--playback", "token")
time.sleep(2)
if IS_CONTROL:
    revoke_first_node()
take_snapshot("origin-a0", f"{ROOT}/backup")
if not IS_CONTROL:
    revoke_first_node()
origin_ids = list_origins()
for node_id in [*REPLICAS, *origin_ids]:
    stop_node(node_id, signal.SIGKILL, erase_disk=True)
for node_id in origin_ids:
    shutil.copytree(f"{ROOT}/backup", get_data_directory(node_id))
    start_node(node_id)
addresses = ",".join(nodes[node_id]["address"] for node_id in origin_ids)
wait_until(
    lambda: run_command("checkpoint", "--origins", addresses, "--output", "checkpoint.json", check=False).returncode == 0, "checkpoint"
)
for node_id in REPLICAS:
    run_node_command(node_id, "--restore", "checkpoint.json")
    start_node(node_id)
wait_until_healthy()
publisher = start_publisher("shop", "--kbps", "100,200,300")
wait_until(lambda: list_acks(publisher), "ack")
play_token = get_output("token", "play", "shop")
ticket = wait_until(lambda: request_session("edge-1", f"token={play_token}")[1], "session at edge-1")
log(get_output("node", "revoke", "edge-1"))
time.sleep(10)
faults = []
status, _ = request_session("central-1", f"ticket={ticket}")
if status == 200:
    faults.append("10 s after the revocation, central-1 admits a viewer without a token on a ticket that edge-1 signed before it")
viewer = Client("watch", "shop", "--relay", format_relay_urls("edge-1"), "--token", play_token)
time.sleep(5)
metrics = send_request(nodes["edge-1"]["monitor"], "GET", "/metrics")[1].decode()
segment_count = sum(int(float(value)) for value in re.findall(r"^vokalo_viewer_segments_total\S* (\S+)", metrics, re.MULTILINE))
log(f"earlier ticket: status {status}; edge-1 has delivered {segment_count} segments")
if segment_count >= 4:
    faults.append(f"10 to 15 s after its revocation, edge-1 still pulls the stream ({segment_count} segments delivered)")
report_verdict(faults, "the revoked node gets no media, and its ticket is refused")
