#!/usr/bin/env python3
"""ST4, ST13, OP7: an origin that is rolled back to 547cd82 must still serve replay and refill its peer.

The replicas and relays run PREVIOUS_BINARY, and the origins the binary under test. A stream's first broadcast has expired, and its second
is retained. Hall a's disk is replaced, and both halls are rolled back. Then hall b's disk is replaced.
KEEP_DISK=1 only restarts hall a before the rollback, at a time when just hall b has expired the broadcast. CONTROL=1 leaves out the rollback.
"""

import os
import signal
import time

import storage_harness
from storage_harness import (
    BINARY,
    IS_CONTROL,
    ORIGIN_A,
    ORIGIN_B,
    ORIGINS,
    deploy_cluster,
    export_epoch,
    kill_node,
    list_store_files,
    log_step,
    poll_until,
    read_log,
    report_verdict,
    restart_origin,
    run_binary,
    send_request,
    start_node,
    tokens,
    wait_until,
    wait_until_ready,
)

PREVIOUS_BINARY = os.path.abspath(os.environ["PREVIOUS_BINARY"])
KEEPS_DISK = os.environ.get("KEEP_DISK") == "1"
storage_harness.BINARY = PREVIOUS_BINARY
relay = deploy_cluster(retention="1h")[0]


def publish_clip() -> None:
    run_binary("publish", "shop", "--clip", "--duration", "3s", "--relay", "http://" + relay, "--token", tokens["publish"])


def download_replay() -> tuple[int, bytes]:
    return send_request(relay, "GET", "/v1/streams/shop/broadcasts/latest/video.mp4", tokens["replay"])


publish_clip()
time.sleep(1)
storage_harness.BINARY = BINARY
for node_id in ORIGINS:
    kill_node(node_id, signal.SIGTERM)
    if node_id == ORIGIN_B or not KEEPS_DISK:
        os.utime(list_store_files(node_id, "*.log")[0], (time.time() - 7200,) * 2)
    start_node(node_id)
    wait_until_ready()
wait_until(lambda: not export_epoch(ORIGIN_B, "shop", 1)[0], "expiry of epoch 1")
publish_clip()
restart_origin(ORIGIN_A, erase_disk=not KEEPS_DISK)
expected_replay, expected_payloads = download_replay(), export_epoch(ORIGIN_A, "shop", 2)[0]
if expected_replay[0] != 200:
    raise RuntimeError(f"the download before the rollback has status {expected_replay[0]}")
storage_harness.BINARY = BINARY if IS_CONTROL else PREVIOUS_BINARY
for node_id in ORIGINS:
    restart_origin(node_id)
faults = []
try:
    restart_origin(ORIGIN_B, erase_disk=True)
except TimeoutError:
    log_step(read_log(ORIGIN_B).splitlines()[-1])
    faults.append("hall b is not ready 40 s after the replacement of its disk")
if (payloads := export_epoch(ORIGIN_B, "shop", 2)[0]) != expected_payloads:
    faults.append(f"hall b has copied {len(payloads)} of {len(expected_payloads)} acked segments")
if not poll_until(lambda: download_replay() == expected_replay, 8, 0.5):
    faults.append(f"the replay of the retained epoch 2 answers {download_replay()[0]}")
report_verdict(faults, "replay and the refill work")
