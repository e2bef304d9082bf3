#!/usr/bin/env python3
"""ST1, ST3: a hall with an intact disk must keep its acked bytes when its peer offers other bytes under the same index.

The link between the halls is cut and hall a restarts; segments are then acked. Hall b's disk is replaced, and the broadcaster attaches
its grant again and sends other bytes from index 0, as an app does that restarts with a saved grant. Then the link returns.
CONTROL=1 leaves out the restart of hall a.
"""

import shutil
import subprocess
import time

from storage_harness import (
    IS_CONTROL,
    LOW,
    ORIGIN_A,
    ORIGIN_B,
    ORIGINS,
    ROOT,
    Broadcaster,
    call_admin,
    deploy_cluster,
    export_epoch,
    kill_node,
    log_step,
    nodes,
    report_verdict,
    start_node,
    wait_until,
    wait_until_ready,
)

GROUP_IDS = {ORIGIN_A: 61001, ORIGIN_B: 61002}


def restart_in_group(node_id: str, erase_disk: bool = False) -> None:
    """Restarts node_id with a group ID by which the firewall recognises its sockets."""
    kill_node(node_id)
    if erase_disk:
        shutil.rmtree(f"{ROOT}/{node_id}")
    start_node(node_id, prefix=("setpriv", "--regid", str(GROUP_IDS[node_id]), "--clear-groups"))


def run_nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)


relay = deploy_cluster()[0]
for node_id in ORIGINS:
    restart_in_group(node_id)
    wait_until_ready()
for source, destination in (ORIGINS, ORIGINS[::-1]):
    table, port = f"inet from_{source[-2]}", nodes[destination]["address"].split(":")[1]
    run_nft(f"add table {table}\nadd chain {table} output {{ type filter hook output priority 0; }}\n")
    run_nft(f"add rule {table} output meta skgid {GROUP_IDS[source]} tcp dport {port} drop\n")
if not IS_CONTROL:
    restart_in_group(ORIGIN_A)
time.sleep(3)
first = Broadcaster(relay, "shop", "first", (LOW,)).record_and_end(3)
time.sleep(1)
restart_in_group(ORIGIN_B, erase_disk=True)
time.sleep(3)
second = Broadcaster(relay, "shop", "other", (LOW,), grant=first.grant)
if wait_until(lambda: (status := second.try_attach()) != 503 and status, "answer to the attach") == 101:
    second.send_segments(3)
log_step(f"first connection: acked {sorted(first.acked)}; second: acked {sorted(second.acked)}, error {second.error}")
run_nft("delete table inet from_a\n")
time.sleep(4)  # hall a reconnects first, which is otherwise a race
run_nft("delete table inet from_b\n")
wait_until_ready()
time.sleep(3)
log_step("the problems are", call_admin("/v1/status").get("problems"))
faults = []
for node_id in ORIGINS:
    payloads = export_epoch(node_id, "shop", first.epoch)[0]
    log_step(node_id, "has", {index: parts[0][:13] for index, parts in payloads.items()})
    indexes = [index for index in sorted(first.acked) if payloads.get(index) != first.make_payloads(index)]
    if indexes and node_id == ORIGIN_A:
        faults.append(f"{node_id}, whose disk is intact, has replaced the acked segments {indexes} with bytes that were never acked")
report_verdict(faults, "hall a keeps the acked bytes")
