#!/usr/bin/env python3
"""B1, ST9, AD14: retention deletes only what is older than its limit, and no promise depends on a node's wall clock.

With a retention of 7 days, hall a restarts with a clock that is 8 days fast. The clock is repaired 5 s later. Once the status
lists no problem, the disk of hall b is replaced as docs/guides/maintenance.md describes. CONTROL=1 restarts hall a with the right time.
"""

import signal
import time

import clock_offset
import storage_harness as harness
from storage_harness import ORIGIN_A, ORIGIN_B, ORIGINS, export_epoch, log_step

SEGMENT_COUNT = 5


def list_missing(node_id: str) -> list[str]:
    payloads, ranges = export_epoch(node_id, "shop", seller.epoch)
    return [] if len(payloads) == SEGMENT_COUNT else [f"{node_id} has {len(payloads)} of {SEGMENT_COUNT} acked segments: {ranges}"]


address = harness.deploy_cluster(retention="7d")[0]
seller = harness.Broadcaster(address, "shop", "first").record_and_end(SEGMENT_COUNT)
time.sleep(1)
harness.kill_node(ORIGIN_A, signal.SIGTERM)
process = harness.start_node(ORIGIN_A, clock_offset.get_prefix(0 if harness.IS_CONTROL else 8 * 86400))
time.sleep(5)
clock_offset.set_offset(process.pid, 0)
harness.wait_until_ready()
harness.wait_until(lambda: (status := harness.call_admin("/v1/status")) and not status.get("problems"), "status without problems")
time.sleep(5)
log_step("the status lists no problem;", list_missing(ORIGIN_A), list_missing(ORIGIN_B))
harness.restart_origin(ORIGIN_B, erase_disk=True)
harness.report_verdict([fault for node_id in ORIGINS for fault in list_missing(node_id)], "both halls have every acked segment")
