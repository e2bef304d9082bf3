#!/usr/bin/env python3
"""PL6: a Go viewer with one HTTPS entry and a round-trip time of 100 ms must obey the hint of its first refusal.

The relay's counter of `queued` refusals shows when each request arrived. CONTROL=1 uses 20 ms.
"""

import os
import re
import time

import harness as h
import remote_client as r

MIN_HINT_SECONDS = 0.75


def count_refusals() -> int:
    metrics = h.send_request(h.nodes["central-0"]["monitor"], "GET", "/metrics")[1].decode()
    return int(re.search(r'^vokalo_(?:viewer|edge)\w*refusals_total\{code="queued"\} (\d+)', metrics, re.M)[1])


urls = r.deploy_https_cluster(("central-0", "central-1"), relay_mbps=10)
network = r.RemoteNetwork(float(os.environ.get("ROUND_TRIP_MS", 20 if h.IS_CONTROL else 100)) / 1000)
publisher = r.start_client("publish", "shop", "--relay", urls["central-0"], "--token", h.PUBLISH_TOKEN, "--kbps", "32,64,800")
h.wait_until(lambda: publisher.find_lines("acked"), "first ack")
queued_count = 0
while queued_count < 5:
    client = r.start_client("watch", "shop", "--relay", urls["central-0"])
    is_queued = h.wait_until(lambda: client.find_lines("^(queued|connected)"), "admission decision")[0][1].startswith("queued")
    queued_count = queued_count + 1 if is_queued else 0
    if is_queued:
        client.process.kill()
        time.sleep(1)
first_count, refusal_times, started_at = count_refusals(), [], time.monotonic()
viewer = network.start_client("watch", "shop", "--relay", urls["central-0"])
while time.monotonic() < started_at + 6:
    refusal_times += [time.monotonic() - started_at] * (count_refusals() - first_count - len(refusal_times))
    time.sleep(0.01)
viewer.print_lines("viewer", started_at)
interval = min(later - earlier for earlier, later in zip(refusal_times, refusal_times[1:]))
summary = f"the relay sent {len(refusal_times)} refusals, the viewer reported {len(viewer.find_lines('^queued'))}, and its earliest retry came after {interval:.2f} s"
h.report_verdict([f"{summary}, expected at least {MIN_HINT_SECONDS} s"] if interval < MIN_HINT_SECONDS - 0.1 else [], summary)
