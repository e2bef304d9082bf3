#!/usr/bin/env python3
"""B5, IN1, SC10: a publisher whose network blocks the resume port must be handed off at a drain, as a viewer is.

CONTROL=1 blocks no port.
"""

import time

import harness as h
import remote_client as r

urls = r.deploy_https_cluster(("central-0", "central-1", "edge-0", "edge-1", "edge-2"))
network = r.RemoteNetwork(0.02)
if not h.IS_CONTROL:
    r.drop_output("tcp dport 9000-9010", network.command_prefix)
publisher = network.start_client("publish", "shop", "--relay", urls["central-0"], "--pin", "--token", h.PUBLISH_TOKEN, "--kbps", "32,64,96")
h.wait_until(lambda: len(publisher.find_lines("acked")) >= 5, "5 acks")
drained_at = time.monotonic()
h.wait_until(lambda: h.call_admin("/v1/nodes/central-0/drain", "POST"), "confirmation of the drain")
time.sleep(25)
publisher.print_lines("publisher", drained_at)
move_count = len(publisher.find_lines(" connected ", drained_at))
summary = f"{move_count} moves and {len(publisher.find_lines('handoff_declined'))} declined handoffs in 25 s of the drain"
h.report_verdict([] if move_count else [summary + ", expected a move"], summary)
