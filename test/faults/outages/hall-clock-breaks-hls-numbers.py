#!/usr/bin/env python3
"""B2, HL1, AD14: media sequence numbers rise by one across an encoder's reconnect, whatever a node's wall clock reads.

The clock of hall a is OFFSET_SECONDS (default 30) fast. An RTMP encoder is killed, hall a restarts, and the encoder connects again.
TRIGGER=relay gives the encoder's relay a clock that is as much slow instead. CONTROL=1 leaves every clock right.
"""

import os
import pathlib
import sys
import time

from fault_harness import log_step
from hls_harness import IS_CONTROL, Cluster, run_case
from player_harness import FailoverPlayer, check_browser, start_browser

CLOCK_OFFSET_SCRIPT = pathlib.Path(__file__).resolve().parent.parent / "storage/clock_offset.py"
OFFSET_SECONDS = 0 if IS_CONTROL else int(os.environ.get("OFFSET_SECONDS", 30))


def restart_node(cluster: Cluster, node_id: str) -> None:
    cluster.kill_node(node_id)
    cluster.start_node(node_id)
    cluster.wait_until_ready(*cluster.nodes)


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 40, (("160x90", "100k"),))
    node_id, offset = ("central-1", -OFFSET_SECONDS) if os.environ.get("TRIGGER") == "relay" else ("origin-a", OFFSET_SECONDS)
    cluster.nodes[node_id]["command_prefix"] = [sys.executable, "-B", str(CLOCK_OFFSET_SCRIPT), str(offset)]
    restart_node(cluster, node_id)
    browser, entry_url = start_browser(cluster), f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1"
    encoder = cluster.publish_rtmp("shop", clip)
    player = FailoverPlayer(entry_url)
    if browser:
        browser.start_playback(playlist_url=entry_url)
    time.sleep(10)
    encoder.kill()
    time.sleep(2)
    restart_node(cluster, "origin-a")
    log_step("the encoder connects again")
    cluster.publish_rtmp("shop", clip)
    time.sleep(15)
    player.print_history()
    faults = player.check_numbers() + check_browser(browser)
    numbers = [segment.number for _, segment, _ in player.downloads]
    faults += [f"the number jumped by {after - before}" for before, after in zip(numbers, numbers[1:]) if after > before + 3]
    return not faults, "; ".join(faults) or "the numbers rise by one"


run_case(check_numbers)
