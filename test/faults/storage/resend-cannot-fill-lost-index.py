#!/usr/bin/env python3
"""ST2, ST5: acks catch up after a hall outage. A segment that the connected broadcaster still holds must not be lost.

Hall b is down while segments 2 to 4 arrive. One bit of segment 3 is flipped on hall a's disk, and hall b returns.
TRIGGER=file deletes hall a's log file instead. CONTROL=1 corrupts nothing.
"""

import os
import time

from storage_harness import (
    IS_CONTROL,
    ORIGIN_A,
    ORIGIN_B,
    ORIGINS,
    Broadcaster,
    call_admin,
    deploy_cluster,
    export_epoch,
    kill_node,
    list_store_files,
    log_step,
    poll_until,
    report_verdict,
    start_node,
)

SEGMENT_INDEX, ACK_TIMEOUT = 3, 85


class CountingBroadcaster(Broadcaster):
    resend_count = 0

    def send_chunk(self, index: int, is_requested: bool = False) -> None:
        self.resend_count += is_requested
        super().send_chunk(index, is_requested)


broadcaster = CountingBroadcaster(deploy_cluster()[0], "shop", "first").attach()
broadcaster.send_segments(2)
broadcaster.wait_for_acks()
kill_node(ORIGIN_B)
broadcaster.send_segments(3)
broadcaster.send_in_background(1000)
time.sleep(0.5)
log_path = list_store_files(ORIGIN_A, "*.log")[-1]
if os.environ.get("TRIGGER") == "file" and not IS_CONTROL:
    os.remove(log_path)
    time.sleep(1.5)
elif not IS_CONTROL:
    with open(log_path, "r+b") as log:
        log.seek(log.read().index(broadcaster.make_payloads(SEGMENT_INDEX)[0]))
        log.write(b"=")
start_node(ORIGIN_B)
poll_until(lambda: broadcaster.acked >= set(range(8)), ACK_TIMEOUT)
unacked = sorted(set(range(8)) - broadcaster.acked)
log_step(f"unacked {unacked}, resends {broadcaster.resend_count}, error {broadcaster.error}")
time.sleep(2)
log_step("problems:", call_admin("/v1/status").get("problems"))
faults = [f"segments {unacked} are unacked after {ACK_TIMEOUT} s and {broadcaster.resend_count} resends"] * bool(unacked)
for node_id in ORIGINS:
    payloads, answers = export_epoch(node_id, "shop", broadcaster.epoch)
    if payloads.get(SEGMENT_INDEX) != broadcaster.make_payloads(SEGMENT_INDEX):
        faults.append(f"{node_id} lacks segment {SEGMENT_INDEX}, and answers {answers[0]}")
report_verdict(faults, "every segment is acked and in both halls")
