#!/usr/bin/env python3
"""ST2: once both halls run, a segment that neither can read must be requested from the broadcaster that still has it.

Hall b is killed for 4 s, and the log file of hall a is truncated just before b returns. Every segment must be acked within 20 s.
CONTROL=1 leaves the log file intact.
Usage: damaged-unacked-segment-not-resent.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import glob
import os
import signal
import time

import operator_harness as h

h.deploy_cluster()
publisher = h.start_publisher("shop", "--kbps", "50,100,150")
h.wait_until(lambda: len(h.list_acks(publisher)) > 2, "acks")
h.stop_node("origin-b0", signal.SIGKILL)
time.sleep(4)
if not h.IS_CONTROL:
    os.truncate(max(glob.glob(h.get_data_directory("origin-a0") + "/segments/*.log")), 4096)
h.start_node("origin-b0")
h.wait_until_ready()
time.sleep(20)
acked = {index for _, index in h.list_acks(publisher)}
unacked, problems = sorted(set(range(max(acked))) - acked), [problem["kind"] for problem in h.get_status().get("problems") or []]
h.report_verdict([f"segments {unacked} are unacked 20 s after hall b is ready; problems: {problems}"] if unacked else [], "all are acked")
