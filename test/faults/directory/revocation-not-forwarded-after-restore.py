#!/usr/bin/env python3
"""A node that is cut off from the directory learns of a revocation from any node to which it has a link (docs/reference/keys.md).

Trigger: central-2 is cut off from the directory, and every other node loses its disk. The restore is from a backup that predates
two revocations. origin-b0 is then revoked. With CONTROL=1 the backup follows the two revocations."""

import shutil
import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    ROOT,
    Broadcaster,
    block_connections,
    deploy_cluster,
    join_viewer,
    kill_process,
    nodes,
    processes,
    report_verdict,
    run_binary,
    start_process,
    wait_until,
    wait_until_ready,
)

ORIGIN_IDS, OTHER_IDS = ["origin-a0", "origin-b0"], ["directory-1", "central-1"]


def take_backup() -> None:
    processes["origin-a0"].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(f"{ROOT}/origin-a0", f"{ROOT}/backup")
    processes["origin-a0"].send_signal(signal.SIGCONT)


def has_link_to_origin() -> bool:
    command = ["ss", "-tnp", "state", "established", "dst", nodes["origin-b0"]["address"]]
    return f"pid={processes['central-2'].pid}," in subprocess.check_output(command, text=True)


deploy_cluster(replica_count=1)
time.sleep(2)
if not IS_CONTROL:
    take_backup()
for node_id in ("edge-8", "edge-9"):
    run_binary("node", "revoke", "--force", node_id)
time.sleep(4)
if IS_CONTROL:
    take_backup()
block_connections(("central-2", "directory-1"))
for node_id in ORIGIN_IDS + OTHER_IDS:
    kill_process(node_id)
    shutil.rmtree(f"{ROOT}/{node_id}")
for node_id in ORIGIN_IDS:
    shutil.copytree(f"{ROOT}/backup", f"{ROOT}/{node_id}")
    start_process(node_id)
addresses = ",".join(nodes[node_id]["address"] for node_id in ORIGIN_IDS)
wait_until(lambda: run_binary("checkpoint", "--origins", addresses, "--output", "saved.json", check=False).returncode == 0, "checkpoint")
run_binary("directory", "--config", "directory-1.yaml", "--restore", "saved.json")
for node_id in OTHER_IDS:
    start_process(node_id)
wait_until_ready(ORIGIN_IDS + OTHER_IDS)
time.sleep(15)
Broadcaster("central-1", "shop").start_sending()
join_viewer("central-2", "shop")
wait_until(has_link_to_origin, "link from central-2 to origin-b0")
run_binary("node", "revoke", "origin-b0")
is_closed = wait_until(lambda: not has_link_to_origin(), "closed link", 10, is_required=False)
report_verdict([] if is_closed else ["10 s after the revocation, central-2 still has its link to origin-b0"], "central-2 closed the link")
