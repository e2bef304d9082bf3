#!/usr/bin/env python3
"""AD13, AD1: a takeover whose viewers would not fit is queued, and admitted viewers keep playing.

60 HLS players watch the ladder 240p (64 kbit/s), 360p (160 kbit/s) in a half-full cluster. A second seller takes over with 240p and
a rendition of 1.6 Mbit/s. Trigger: that rendition is named 720p. CONTROL=1 names it 360p."""

import time

from audience import QueuedSeller
from harness import IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background, wait_until
from hls_audience import Player, errors

PLAYER_COUNT, WATCH_DURATION = 60, 15
addresses = deploy_cluster(("central-0", "central-1", "edge-0", "edge-1", "edge-2"), 12)
send_in_background(Seller(addresses[0], "shop", "first", (("240p", 64000), ("360p", 160000))), 120)
time.sleep(4)
players = []
for index in range(PLAYER_COUNT):
    players.append(Player(addresses[2 + index % 3], 1))
    time.sleep(0.05)
wait_until(lambda: all(len(player.segment_times) > 5 for player in players), "sixth segment at every player")
second = QueuedSeller(addresses[1], "shop", (("240p", 64000), ("360p" if IS_CONTROL else "720p", 1600000)))
outcome = "accepted" if second.wait_for_answer() else "queued"
takeover_time = time.time()
time.sleep(WATCH_DURATION)
counts = [sum(segment_time > takeover_time for segment_time in player.segment_times) for player in players]
starved_count = sum(count < WATCH_DURATION / 2 for count in counts)
print("segments of each player:", sorted(counts), "errors:", errors.most_common(3))
summary = f"the takeover was {outcome}; {starved_count} of {PLAYER_COUNT} players got under half of the next {WATCH_DURATION} segments"
report_verdict([summary] if starved_count else [], summary)
