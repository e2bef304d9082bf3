#!/usr/bin/env python3
"""ST12, ST13: after both halls are restored from a backup, replay serves a recording that was never deleted.

The backup is 10,050 deletions old. With CONTROL=1 it is 50 deletions old.
With TRIGGER=pruned the deletions go to replicas of 547cd82 (PREVIOUS_BINARY), which prune the oldest and are then upgraded."""

import concurrent.futures
import os
import shutil
import signal
import time

import operator_harness as h


def delete_recordings(index: int) -> None:
    for address, method, resource, token in (
        (h.nodes["central-1"]["public"], "POST", "ingest?pin=1", publish_token),
        (h.ADMIN_ADDRESSES[index % 3], "DELETE", "recordings", admin_token),
    ):
        h.wait_until(lambda: h.send_request(address, method, f"/v1/streams/other-{index}/{resource}", token)[0] == 200, resource)


is_pruned = os.environ.get("TRIGGER") == "pruned"
h.deploy_cluster(replica_binary=os.path.abspath(os.environ["PREVIOUS_BINARY"]) if is_pruned else None)
admin_token, publish_token = h.get_output("token", "admin"), h.get_output("token", "publish", "*")
h.start_publisher("shop", "--clip", "--duration", "3s").wait_for_exit()
h.take_snapshot("origin-a0", f"{h.ROOT}/snapshot")
with concurrent.futures.ThreadPoolExecutor(300) as pool:
    list(pool.map(delete_recordings, range(50 if h.IS_CONTROL else 10_050)))
time.sleep(3)
for node_id in h.REPLICAS if is_pruned else []:
    h.nodes[node_id]["binary"] = h.BINARY
    h.restart_node(node_id)
for node_id in ("origin-a0", "origin-b0"):
    h.stop_node(node_id, signal.SIGKILL, erase_disk=True)
for node_id in ("origin-a0", "origin-b0"):
    shutil.copytree(f"{h.ROOT}/snapshot", h.get_data_directory(node_id))
    h.start_node(node_id)
time.sleep(10)
status, _ = h.request_replay("shop", "/latest/video.mp4")
h.report_verdict([] if status == 200 else [f"replay of a retained recording answers {status}"], "replay serves the retained recording")
