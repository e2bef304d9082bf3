#!/usr/bin/env python3
"""IN1: a publisher with a round-trip time of 520 ms, which gets every ack, must resume when its HTTPS gateway is killed.

CONTROL=1 uses 400 ms. ROUND_TRIP_MS overrides either.
"""

import os
import time

import harness as h
import remote_client as r

urls = r.deploy_https_cluster(("central-0", "central-1", "edge-0", "edge-1", "edge-2"))
network = r.RemoteNetwork(float(os.environ.get("ROUND_TRIP_MS", 400 if h.IS_CONTROL else 520)) / 1000)
publisher = network.start_client(
    "publish",
    "shop",
    "--relay",
    ",".join(urls.values()),
    "--token",
    h.PUBLISH_TOKEN,
    "--kbps",
    "32,64,96",
    "--duration",
    "45s",
    "--ack-timeout",
    "20s",
)
h.wait_until(lambda: len(publisher.find_lines("acked")) >= 8, "8 acks")
port = int(publisher.find_lines(" connected ")[-1][1].split()[2].rsplit(":", 1)[1])
h.kill_node(list(urls)[port % r.RESUME_PORT_OFFSET])
killed_at = time.monotonic()
exit_status = publisher.process.wait(90)
time.sleep(0.2)
publisher.print_lines("publisher", killed_at)
summary = (
    f"exit status {exit_status}, {len(publisher.find_lines(' connected ', killed_at))} resumes, "
    f"losses {[text.split(' ', 2)[2] for _, text in publisher.find_lines(' lost ')]}"
)
h.report_verdict([summary + ", expected a resume and no loss"] if exit_status or publisher.find_lines(" lost ") else [], summary)
