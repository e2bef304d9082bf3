#!/usr/bin/env python3
"""AD5, AD1, VW5: newcomers leave the failover reserve, so a killed edge costs no admitted viewer its session.

40 native viewers watch in a cluster that has room for about 130. 250 HLS players join within about a second, and each refused one
leaves. 10 s later one edge is killed.
Trigger: 6 s before that, 15 clients at each edge load index.m3u8 and do not play, as a page that preloads does. CONTROL=1 omits them."""

import contextlib
import time
import urllib.request

from audience import ResumingViewer, check_failover
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background, wait_until
from hls_audience import Player

PLAYER_COUNT = 250
relay_ids = ("central-0", "central-1", "edge-0", "edge-1", "edge-2", "edge-3")
addresses = dict(zip(relay_ids, deploy_cluster(relay_ids, 16)))
edges = list(addresses.values())[2:]
send_in_background(Seller(addresses["central-0"], "shop", "shop", (HIGH,)), 120)
time.sleep(4)
viewers = [ResumingViewer(edges, "shop") for _ in range(40)]
wait_until(lambda: all(viewer.cursor for viewer in viewers), "segment at every native viewer")
time.sleep(3)
for index in range(0 if IS_CONTROL else 15 * len(edges)):
    url = f"http://{edges[index % len(edges)]}/v1/streams/shop/index.m3u8"
    with contextlib.suppress(OSError):  # A refusal.
        urllib.request.urlopen(urllib.request.Request(url, headers={"User-Agent": f"Browser/{index}"}), timeout=5).close()
time.sleep(6)
players = []
for index in range(PLAYER_COUNT):
    with contextlib.suppress(OSError):  # A refusal or a reset.
        players.append(Player(edges[index % len(edges)], 0, 0.7))
    time.sleep(0.002)
time.sleep(10)
playing_count = sum(len(player.segment_times) > 5 for player in players)
print(f"{len(players)} of {PLAYER_COUNT} HLS players were admitted, and {playing_count} are playing")
if not playing_count:
    raise RuntimeError("no HLS player has had 6 segments")
failed_id = max(relay_ids[2:], key=lambda node_id: sum(viewer.address == addresses[node_id] for viewer in viewers))
report_verdict(check_failover(failed_id, viewers, addresses), "every native viewer has resumed")
