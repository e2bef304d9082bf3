#!/usr/bin/env python3
"""ST8: an acked segment that neither hall can read is "unknown", not "not_yet".

Both halls are killed, hall b loses its disk, and hall a's unindexed log file is truncated before the last segment.
TRIGGER=delete then deletes the file. CONTROL=1 zeroes the same bytes instead.
"""

import hashlib
import os
import shutil
import struct

from storage_harness import (
    IS_CONTROL,
    ORIGIN_A,
    ORIGIN_B,
    ORIGINS,
    ROOT,
    Broadcaster,
    deploy_cluster,
    export_epoch,
    kill_node,
    list_store_files,
    report_verdict,
    start_node,
    wait_until_ready,
)

SEGMENT_INDEX = 2
broadcaster = Broadcaster(deploy_cluster()[0], "shop", "first").record_and_end(SEGMENT_INDEX + 1)
for node_id in ORIGINS:
    kill_node(node_id)
shutil.rmtree(f"{ROOT}/{ORIGIN_B}")
with open(list_store_files(ORIGIN_A, "*.log")[-1], "r+b") as log:
    data = log.read()
    log.truncate(data.index(b"VKR1" + hashlib.sha256(b"shop").digest()[:16] + struct.pack(">II", broadcaster.epoch, SEGMENT_INDEX)))
    if IS_CONTROL:
        log.truncate(len(data))
if os.environ.get("TRIGGER") == "delete" and not IS_CONTROL:
    os.remove(log.name)
for node_id in ORIGINS:
    start_node(node_id)
wait_until_ready(ORIGINS)
faults = []
for node_id in ORIGINS:
    answers = export_epoch(node_id, "shop", broadcaster.epoch)[1]
    if any(first <= SEGMENT_INDEX <= last and answer == "not_yet" for first, last, answer in answers):
        faults.append(f"{node_id} answers not_yet for the acked segment {SEGMENT_INDEX}")
report_verdict(faults, "no answer hides the acked segment")
