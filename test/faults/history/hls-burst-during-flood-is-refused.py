#!/usr/bin/env python3
"""AD1, HL3: every admitted HLS player gets its segments.

250 players join a small cluster within about a second.
Trigger: for 12 s before, their address and User-Agent have sent 100 joins a second that never fetch. CONTROL=1 leaves those out."""

import contextlib
import time

from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background
from hls_audience import Player, fetch_resource

central, _, *edges = deploy_cluster(("central-0", "central-1", "edge-0", "edge-1"), 16)
send_in_background(Seller(central, "shop", "shop", (HIGH,)), 120)
time.sleep(4)
flood_end_time = time.time() + (0 if IS_CONTROL else 12)
while time.time() < flood_end_time:
    for edge in edges:
        with contextlib.suppress(OSError):
            fetch_resource(f"http://{edge}/v1/streams/shop/index.m3u8")
    time.sleep(0.02)
players = []
for edge in edges * 125:
    with contextlib.suppress(OSError):  # A refusal or a reset.
        players.append(Player(edge, 0, 0.7))
time.sleep(10)
if not players:
    raise RuntimeError("no HLS player was admitted")
stalled_count = sum(len(player.segment_times) < 3 for player in players)
summary = f"{stalled_count} of {len(players)} admitted HLS players have had fewer than 3 segments"
report_verdict([summary] if stalled_count else [], summary)
