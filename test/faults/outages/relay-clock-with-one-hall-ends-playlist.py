#!/usr/bin/env python3
"""HL1, AD14: a playlist continues across an encoder's reconnect, whatever a node's wall clock reads.

The clock of central-2 is OFFSET_SECONDS (default 30) slow. An RTMP encoder at central-1 is killed, both halls stop, only hall a
returns, and the encoder connects again at central-2. CONTROL=1 leaves every clock right.
"""

import os
import pathlib
import sys
import time

from hls_harness import IS_CONTROL, Cluster, run_case
from player_harness import FailoverPlayer

CLOCK_OFFSET_SCRIPT = pathlib.Path(__file__).resolve().parent.parent / "storage/clock_offset.py"
OFFSET_SECONDS = 0 if IS_CONTROL else int(os.environ.get("OFFSET_SECONDS", 30))


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 40, (("160x90", "100k"),))
    cluster.nodes["central-2"]["command_prefix"] = [sys.executable, "-B", str(CLOCK_OFFSET_SCRIPT), str(-OFFSET_SECONDS)]
    cluster.kill_node("central-2")
    cluster.start_node("central-2")
    cluster.wait_until_ready(*cluster.nodes)
    encoder = cluster.publish_rtmp("shop", clip)
    player = FailoverPlayer(f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1")
    time.sleep(10)
    encoder.kill()
    time.sleep(2)
    cluster.kill_node("origin-b")
    cluster.kill_node("origin-a")
    cluster.start_node("origin-a")
    time.sleep(4)
    cluster.publish_rtmp("shop", clip, "central-2")
    time.sleep(15)
    player.print_history()
    faults = player.check_numbers()
    if any(response.status == 410 for _, _, response in player.playlists):
        faults.append("the playlist answered 410 while the broadcast was on air")
    return not faults, "; ".join(faults) or "the playlist continues"


run_case(check_numbers)
