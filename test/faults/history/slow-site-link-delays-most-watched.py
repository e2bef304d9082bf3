#!/usr/bin/env python3
"""SL3: on a slow shared link the most watched streams stay on time.

Each of 5 edges has 16 viewers of one stream, and one viewer of each of 31 others. All have 250 kbit/s.
Trigger: for 60 s the egress of the site is a third of its load, with a queue of 50 ms. CONTROL=1 sets it to 200%."""

import subprocess
import time

from audience import ResumingViewer
from harness import IS_CONTROL, Seller, report_verdict, send_in_background, wait_until
from site_link import deploy_behind_site_link

EDGE_COUNT, STREAM_COUNT, BITRATE = 5, 32, 250000
centrals, edges = deploy_behind_site_link(EDGE_COUNT)
for index in range(STREAM_COUNT):
    send_in_background(Seller(centrals[index % 3], f"shop-{index}", "first", (("source", BITRATE),)), 120)
    time.sleep(1 / STREAM_COUNT)
time.sleep(3)
popular_viewers = [ResumingViewer([edge], "shop-0", pin=1) for edge in edges for _ in range(16)]
other_viewers = [ResumingViewer([edge], f"shop-{index}", pin=1) for edge in edges for index in range(1, STREAM_COUNT)]
wait_until(lambda: all(viewer.cursor for viewer in popular_viewers + other_viewers), "segment at every viewer")
time.sleep(8)
rate = int((2 if IS_CONTROL else 0.33) * EDGE_COUNT * STREAM_COUNT * BITRATE * 1.05)
subprocess.run(f"tc qdisc add dev outer root tbf rate {rate} burst 32k latency 50ms".split(), check=True)
time.sleep(60)
print(subprocess.run("tc -s qdisc show dev outer".split(), capture_output=True, text=True).stdout.strip())
print(
    f"other streams: {sum(viewer.missed_count for viewer in other_viewers)} misses, "
    f"{sum(viewer.queued_resume_count > 0 for viewer in other_viewers)} of {len(other_viewers)} viewers queued"
)
missed_counts = [viewer.missed_count for viewer in popular_viewers if viewer.missed_count or time.time() - viewer.segment_time > 4]
report_verdict(
    [f"{len(missed_counts)} of {len(popular_viewers)} viewers of the most watched stream missed up to {max(missed_counts)} segments each"]
    if missed_counts
    else [],
    "the most watched stream missed nothing",
)
