#!/usr/bin/env python3
"""Running relays must register with a directory that is restored from an origin's backup (OP2, OP3), also if the backup predates an
earlier restore.

The replicas lose their disks and are restored. Later they and both halls lose their disks. With CONTROL=1 the backup follows the first restore.
Usage: relays-reject-second-restore.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import shutil
import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    ROOT,
    deploy_cluster,
    get_data_directory,
    get_status,
    is_ready,
    list_origins,
    processes,
    report_verdict,
    restore_directory,
    run_command,
    start_node,
    stop_node,
    take_snapshot,
    wait_until,
    wait_until_healthy,
)

READINESS_TIMEOUT: int = 35

deploy_cluster(("central-1", "central-2", "edge-1"))
time.sleep(1)
if not IS_CONTROL:
    take_snapshot("origin-a0", f"{ROOT}/backup")
run_command("stream", "end", "other", "--revoke")
time.sleep(2)
restore_directory()
wait_until_healthy()
time.sleep(3)
if IS_CONTROL:
    take_snapshot("origin-a0", f"{ROOT}/backup")
origin_ids = list_origins()
for node_id in REPLICAS:
    processes[node_id].kill()
for node_id in origin_ids:
    stop_node(node_id, signal.SIGKILL, erase_disk=True)
for node_id in origin_ids:
    shutil.copytree(f"{ROOT}/backup", get_data_directory(node_id))
    start_node(node_id)
time.sleep(3)
restore_directory()
try:
    wait_until(lambda: get_status().get("ready"), "ready status", READINESS_TIMEOUT)
except TimeoutError:
    report_verdict(
        [f"{READINESS_TIMEOUT} s after the restore: {get_status().get('not_ready_reason')} (edge-1 reports ready: {is_ready('edge-1')})"],
        "",
    )
report_verdict([], "the restored directory is ready")
