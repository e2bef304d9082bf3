#!/usr/bin/env python3
"""IN1, VW5, PL6: in an HTTPS cluster of three relays, clients whose network blocks the resume port must survive a killed relay.

CONTROL=1 has a fourth relay, and blocks the same ports.
"""

import time

import harness as h
import remote_client as r

urls = r.deploy_https_cluster(tuple(f"central-{index}" for index in range(4 if h.IS_CONTROL else 3)))
network = r.RemoteNetwork(0.02)
r.drop_output("tcp dport 9000-9010", network.command_prefix)
time.sleep(3)  # the load hints name every relay
publisher = network.start_client("publish", "shop", "--relay", urls["central-0"], "--pin", "--token", h.PUBLISH_TOKEN, "--kbps", "32,64,96")
r.start_client("publish", "other", "--relay", urls["central-1"], "--pin", "--token", h.PUBLISH_TOKEN, "--kbps", "32,64,96")
h.wait_until(lambda: len(publisher.find_lines("acked")) >= 3, "3 acks")
viewer = network.start_client("watch", "other", "--relay", urls["central-0"])
h.wait_until(lambda: len(viewer.find_lines("^segment")) >= 3, "3 segments")
h.kill_node("central-0")
killed_at = time.monotonic()
time.sleep(25)
publisher.print_lines("publisher", killed_at)
viewer.print_lines("viewer", killed_at)
ack_count, segment_count = len(publisher.find_lines("acked", killed_at + 5)), len(viewer.find_lines("^segment", killed_at + 5))
summary = f"{ack_count} acks at the publisher and {segment_count} segments at another stream's viewer from 5 to 25 s after the kill"
h.report_verdict([summary + ", expected about 20 each"] if min(ack_count, segment_count) < 15 else [], summary)
