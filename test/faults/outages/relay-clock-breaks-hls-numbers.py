#!/usr/bin/env python3
"""B2, HL1, AD14: media sequence numbers rise by one across an encoder's reconnect, whatever a node's wall clock reads.

The clock of central-2 is OFFSET_SECONDS (default 30) fast. An RTMP encoder at central-1 is killed, both halls restart, and the
encoder connects again at central-2. CONTROL=1 leaves every clock right.
"""

import os
import pathlib
import sys
import time

from hls_harness import IS_CONTROL, Cluster, run_case
from player_harness import FailoverPlayer

CLOCK_OFFSET_SCRIPT = pathlib.Path(__file__).resolve().parent.parent / "storage/clock_offset.py"
OFFSET_SECONDS = 0 if IS_CONTROL else int(os.environ.get("OFFSET_SECONDS", 30))


def restart_nodes(cluster: Cluster, *node_ids: str) -> None:
    for node_id in node_ids:
        cluster.kill_node(node_id)
        cluster.start_node(node_id)
    cluster.wait_until_ready(*cluster.nodes)


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 40, (("160x90", "100k"),))
    cluster.nodes["central-2"]["command_prefix"] = [sys.executable, "-B", str(CLOCK_OFFSET_SCRIPT), str(OFFSET_SECONDS)]
    restart_nodes(cluster, "central-2")
    encoder = cluster.publish_rtmp("shop", clip)
    player = FailoverPlayer(f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1")
    time.sleep(10)
    encoder.kill()
    time.sleep(2)
    restart_nodes(cluster, "origin-a", "origin-b")
    cluster.publish_rtmp("shop", clip, "central-2")
    time.sleep(15)
    player.print_history()
    faults = player.check_numbers()
    numbers = [segment.number for _, segment, _ in player.downloads]
    faults += [f"the number jumped by {after - before}" for before, after in zip(numbers, numbers[1:]) if after > before + 3]
    return not faults, "; ".join(faults) or "the numbers rise by one"


run_case(check_numbers)
