#!/usr/bin/env python3
"""A show that release 0001eadc has stored continues through a rolling upgrade (HL1, HL2, OP6). Its replay keeps its playlist, and
a holder of each release gives every segment the same numbers, before and after the encoder moves to an upgraded gateway.

In the control no node is upgraded. Needs LATEST_RELEASE_BINARY.
"""

import os
import signal
import sys
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, get_file_name, join_stream, parse_playlist, run_case, wait_until

UPGRADED_BINARY = os.path.abspath(sys.argv[-1])


def upgrade_nodes(cluster: Cluster, *node_ids: str) -> None:
    for node_id in node_ids:
        cluster.signal_node(node_id, signal.SIGTERM)
        cluster.nodes[node_id]["process"].wait()
        cluster.start_node(node_id)
        cluster.wait_until_ready(*cluster.nodes)


def list_numbers(poller: PlaylistPoller) -> dict[str, set[tuple[int, int]]]:
    numbers: dict[str, set[tuple[int, int]]] = {}
    for _, response in poller.playlists:
        for segment in parse_playlist(response):
            if "f-" not in (name := get_file_name(segment.url)):
                numbers.setdefault(name, set()).add((segment.number, segment.discontinuity))
    return numbers


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip, token = cluster.encode_clip("clip.mp4", 120, (("160x90", "100k"),), 16), cluster.create_token("replay", "shop")
    encoder = cluster.publish_rtmp("shop", clip)
    wait_until(lambda: (listed := cluster.list_broadcasts("shop", token)) and listed[0]["segment_count"] >= 10, "stored segments")
    replay_url = f"{cluster.get_stream_url('shop', 'edge-2')}/broadcasts/1/index.m3u8?last=8&token={token}"
    stored_playlist = fetch_url(replay_url)
    if not IS_CONTROL:
        cluster.binary = UPGRADED_BINARY
    upgrade_nodes(cluster, "directory-1", "origin-a", "origin-b", "central-2", "edge-2")
    pollers = [
        PlaylistPoller(join_stream(f"{cluster.get_stream_url('shop', node_id)}/index.m3u8?pin=1")[0]) for node_id in ("edge-1", "edge-2")
    ]
    for gateway_id in ("central-2", "central-1", "central-2"):
        time.sleep(6)
        encoder.kill()
        encoder = cluster.publish_rtmp("shop", clip, gateway_id)
    time.sleep(6)
    for poller in pollers:
        poller.stop_polling()
    released, upgraded = (list_numbers(poller) for poller in pollers)
    faults = [
        f"{name} has {released[name]} and {upgraded[name]}" for name in released if upgraded.get(name, released[name]) != released[name]
    ]
    faults += [f"a playlist got {response.status}" for poller in pollers for _, response in poller.playlists if response.status != 200]
    discontinuities = sorted({number[1] for name in released.keys() & upgraded.keys() for number in released[name]})
    if len(discontinuities) != 4:
        faults.append(f"both holders list the discontinuity numbers {discontinuities}, expected four")
    if stored_playlist.status != 200 or fetch_url(replay_url).body != stored_playlist.body:
        faults.append("the replay playlist has changed")
    return not faults, "; ".join(faults[:5]) or f"both holders agree through the discontinuity numbers {discontinuities}"


run_case(check_numbers, binary=os.environ["LATEST_RELEASE_BINARY"])
