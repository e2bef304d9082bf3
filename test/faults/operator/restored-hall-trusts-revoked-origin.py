#!/usr/bin/env python3
"""A revoked origin that keeps running must get no segment that was recorded after its revocation (AC5, AC7, OP2).

Long after the revocation, the surviving hall is restored from a backup that predates it, and the directory's leader dies as that hall
starts. With CONTROL=1 the backup follows the revocation. No node is partitioned.
With FAULT=outage every replica dies, and the hall is observed for 14 s.
Usage: restored-hall-trusts-revoked-origin.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import os
import shutil
import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    ROOT,
    clients,
    define_origin,
    deploy_cluster,
    export_epoch,
    get_data_directory,
    get_status,
    list_acks,
    log,
    processes,
    report_verdict,
    run_command,
    start_node,
    start_publisher,
    stop_node,
    take_snapshot,
    wait_until,
    wait_until_healthy,
)

IS_OUTAGE = os.environ.get("FAULT") == "outage"
deploy_cluster()
publisher = start_publisher("shop", "--clip")
wait_until(lambda: len(list_acks(publisher)) > 2, "acks")
if not IS_CONTROL:
    take_snapshot("origin-a0", f"{ROOT}/backup")
run_command("node", "revoke", "origin-b0")
clients.append(processes.pop("origin-b0"))  # it keeps running, and is never ready again
start_node(define_origin("b", 0, "origin-b0-replacement"))
wait_until_healthy()
time.sleep(5)
if IS_CONTROL:
    take_snapshot("origin-a0", f"{ROOT}/backup")
held_indexes = set(export_epoch("origin-b0", "shop", 1)[0])
recorded_acks = list_acks(start_publisher("private", "--clip", "--duration", "3s").wait_for_exit())
leader_id = get_status()["leader"]
stop_node("origin-a0", erase_disk=True)
shutil.copytree(f"{ROOT}/backup", get_data_directory("origin-a0"))
for node_id in REPLICAS if IS_OUTAGE else [leader_id]:
    stop_node(node_id, signal.SIGKILL)
start_node("origin-a0")
faults, deadline = [], time.monotonic() + (14 if IS_OUTAGE else 8)
while time.monotonic() < deadline and not faults:
    time.sleep(0.3)
    present, ranges = export_epoch("origin-a0", "private", 1)
    if not present and ranges[0][2] == "not_yet":
        faults.append(f"origin-a0 answers not_yet for {len(recorded_acks)} acked segments")
time.sleep(max(deadline - time.monotonic(), 0))
with open(f"{ROOT}/origin-a0.log") as node_log:
    log("origin-a0 has caught up with:", [line.split("peer=")[1].split()[0] for line in node_log if "caught up" in line])
if copied_indexes := sorted(set(export_epoch("origin-b0", "shop", 1)[0]) - held_indexes):
    faults.append(f"the revoked origin has copied the later segments {copied_indexes}")
report_verdict(faults, "the revoked origin has got nothing, and was not taken for the peer")
