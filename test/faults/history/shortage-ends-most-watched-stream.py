#!/usr/bin/env python3
"""SL3: on a slow shared link the more watched half of the streams is never ended.

Each of 3 edges has 10 viewers of a stream of 4 Mbit/s, and one viewer of each of 19 others, which have 300 kbit/s.
For 25 s the egress of the site is 70% of its load, which is over 1.5 times what the most watched stream needs.
Viewers have no timeout and do not resume, so only a relay closes a connection.
Trigger: that stream has fewer viewers per bit than the others. CONTROL=1 gives it 15 viewers at each edge."""

import subprocess
import time

from harness import IS_CONTROL, Seller, Viewer, report_verdict, send_in_background, wait_until
from site_link import deploy_behind_site_link

EDGE_COUNT, STREAM_COUNT, BITRATE = 3, 20, 300000
POPULAR_BITRATE, POPULAR_AUDIENCE = 4000000, 15 if IS_CONTROL else 10
centrals, edges = deploy_behind_site_link(EDGE_COUNT)
for index in range(STREAM_COUNT):
    ladder = (("source", BITRATE if index else POPULAR_BITRATE),)
    send_in_background(Seller(centrals[index % 3], f"shop-{index}", "first", ladder), 120)
    time.sleep(1 / STREAM_COUNT)
time.sleep(2)
popular_viewers = [Viewer(edge, "shop-0") for edge in edges for _ in range(POPULAR_AUDIENCE)]
other_viewers = [Viewer(edge, f"shop-{index}") for edge in edges for index in range(1, STREAM_COUNT)]
wait_until(lambda: all(viewer.cursor for viewer in popular_viewers + other_viewers), "segment at every viewer")
time.sleep(5)
rate = int(0.7 * EDGE_COUNT * (POPULAR_BITRATE + (STREAM_COUNT - 1) * BITRATE) * 1.05)
subprocess.run(f"tc qdisc add dev outer root tbf rate {rate} burst 32k latency 100ms".split(), check=True)
time.sleep(25)
popular_count, other_count = (sum(viewer.is_closed for viewer in viewers) for viewers in (popular_viewers, other_viewers))
summary = (
    f"the edges closed {popular_count} of {len(popular_viewers)} viewers of the most watched stream, "
    f"and {other_count} of {len(other_viewers)} sole viewers of the other streams"
)
report_verdict([summary] if popular_count else [], summary)
