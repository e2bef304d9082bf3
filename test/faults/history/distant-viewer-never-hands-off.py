#!/usr/bin/env python3
"""VW5, B3: a Go viewer with a round-trip time of 250 ms must leave an HTTPS edge that has lost its upstreams.

CONTROL=1 uses 50 ms. ROUND_TRIP_MS overrides either.
"""

import os
import time

import harness as h
import remote_client as r

urls = r.deploy_https_cluster(("central-0", "central-1", "edge-0", "edge-1", "edge-2"))
network = r.RemoteNetwork(float(os.environ.get("ROUND_TRIP_MS", 50 if h.IS_CONTROL else 250)) / 1000)
publisher = r.start_client("publish", "shop", "--relay", urls["central-0"], "--token", h.PUBLISH_TOKEN, "--kbps", "32,64,96")
h.wait_until(lambda: publisher.find_lines("acked"), "first ack")
viewer = network.start_client("watch", "shop", "--relay", urls["edge-0"])
h.wait_until(lambda: len(viewer.find_lines("^segment")) >= 8, "8 segments")
port = int(viewer.find_lines("^connected to")[-1][1].rsplit(":", 1)[1])
edge_id = list(urls)[port % r.RESUME_PORT_OFFSET]
r.cut_upstreams(edge_id)
cut_at = time.monotonic()
time.sleep(40)
viewer.print_lines("viewer", cut_at)
if not publisher.find_lines("acked", time.monotonic() - 3):
    raise RuntimeError("the publisher has no ack in the last 3 s")
segment_count, gaps = len(viewer.find_lines("^segment", cut_at)), viewer.find_lines("^gap", cut_at)
summary = f"{segment_count} segments and {len(gaps)} gaps in the 40 s after {edge_id} lost its upstreams"
h.report_verdict([summary + ", expected at least 36 and no gap"] if segment_count < 36 or gaps else [], summary)
