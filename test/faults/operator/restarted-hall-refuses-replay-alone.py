#!/usr/bin/env python3
"""A hall that has restarted in a directory outage, and has caught up with its peer since, must serve replay when that peer stops.

With CONTROL=1 hall a does not restart.
Usage: restarted-hall-refuses-replay-alone.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

import operator_harness as h

h.deploy_cluster()
h.start_publisher("shop", "--clip", "--duration", "3s").wait_for_exit()
for node_id in h.REPLICAS:
    h.stop_node(node_id, signal.SIGKILL)
if not h.IS_CONTROL:
    h.stop_node("origin-a0")
    h.start_node("origin-a0")
time.sleep(12)  # above the 8 s after which a hall trusts its cached view
h.stop_node("origin-b0")
time.sleep(3)
status, body = h.request_replay("shop", "/1/video.mp4")
h.report_verdict([] if status == 200 else [f"replay answers {status}: {body.decode().strip()}"], "replay serves the recording")
