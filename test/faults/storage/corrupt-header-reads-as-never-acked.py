#!/usr/bin/env python3
"""ST8, ST5: an acked segment whose frame header is corrupt must not read as never acknowledged.

Both halls are killed, hall b loses its disk, and one bit of a header in hall a's unindexed log file is flipped.
TRIGGER=sector zeroes 512 bytes from the header on instead. CONTROL=1 corrupts nothing.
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

SEGMENT_INDEX = 1
broadcaster = Broadcaster(deploy_cluster()[0], "shop", "first").record_and_end(3)
for node_id in ORIGINS:
    kill_node(node_id)
shutil.rmtree(f"{ROOT}/{ORIGIN_B}")
if not IS_CONTROL:
    with open(list_store_files(ORIGIN_A, "*.log")[-1], "r+b") as log:
        key = hashlib.sha256(b"shop").digest()[:16] + struct.pack(">II", broadcaster.epoch, SEGMENT_INDEX)
        log.seek(log.read().index(b"VKR1" + key) + 4)
        log.write(bytes(512) if os.environ.get("TRIGGER") == "sector" else bytes([key[0] ^ 1]))
for node_id in ORIGINS:
    start_node(node_id)
wait_until_ready(ORIGINS)
faults = []
for node_id in ORIGINS:
    payloads, answers = export_epoch(node_id, "shop", broadcaster.epoch)
    is_unknown = any(first <= SEGMENT_INDEX <= last and answer == "unknown" for first, last, answer in answers)
    if payloads.get(SEGMENT_INDEX) != broadcaster.make_payloads(SEGMENT_INDEX) and not is_unknown:
        faults.append(f"{node_id} lacks the acked segment {SEGMENT_INDEX}, and answers {answers}")
report_verdict(faults, "no answer hides the acked segment")
