#!/usr/bin/env python3
"""DI3, OP7: while a replica moves to another IP address by docs/guides/maintenance.md, a change of leader leaves every relay in service.

Half of the relays and origins have been restarted with the new `replicas` entry. Trigger: the leader pauses for 2.5 s, until the
moved replica is elected. CONTROL=1 restarts every node with the new entry first."""

import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    allocate_address,
    deploy_cluster,
    get_status,
    log,
    nodes,
    processes,
    report_verdict,
    restart_node,
    start_node,
    stop_node,
    wait_until,
    wait_until_healthy,
    write_config,
)

MOVED_ID = "directory-2"
deploy_cluster(("central-1", "central-2", "edge-1", "edge-2"))
stop_node(MOVED_ID, signal.SIGKILL, erase_disk=True)
REPLICAS[MOVED_ID] = nodes[MOVED_ID]["address"] = allocate_address()
write_config(MOVED_ID)
start_node(MOVED_ID)
for node_id in ("directory-1", "directory-3"):
    write_config(node_id)
    stop_node(node_id)
    start_node(node_id)
    time.sleep(2)
wait_until_healthy()
for node_id in ["origin-a0", "origin-b0", "central-1", *["central-2", "edge-1", "edge-2"] * IS_CONTROL]:
    write_config(node_id)
    restart_node(node_id)
wait_until_healthy()
for _ in range(8):
    leader_id = wait_until(lambda: get_status().get("leader"), "leader")
    if leader_id == MOVED_ID:
        break
    processes[leader_id].send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    processes[leader_id].send_signal(signal.SIGCONT)
    time.sleep(1)
log("the leader is", get_status().get("leader"))
time.sleep(12)
faults = [problem["summary"] for problem in get_status().get("problems") or []]
report_verdict(faults, "every relay reaches the directory")
