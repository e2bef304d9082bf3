#!/usr/bin/env python3
"""The first of the two relays of `vokalo replay --relay A,B` is frozen. The command must use the second (B9; "tried in order").

The control kills that relay instead.
"""

import signal
import subprocess
import time

from hls_harness import IS_CONTROL, Cluster, run_case

TIMEOUT_SECONDS = 75


def check_replay(cluster: Cluster) -> tuple[bool, str]:
    if cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 3)).wait():
        raise RuntimeError("vokalo publish failed")
    relays, token = ",".join(cluster.nodes[node_id]["url"] for node_id in ("edge-1", "edge-2")), cluster.create_token("replay", "shop")
    cluster.signal_node("edge-1", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    started_at = time.monotonic()
    try:
        cluster.run_cli("replay", "shop", "--relay", relays, "--token", token, "-o", "shop.mp4", timeout_seconds=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return False, f"vokalo replay has neither finished nor failed after {TIMEOUT_SECONDS} s"
    return True, f"vokalo replay saved the show in {time.monotonic() - started_at:.1f} s"


run_case(check_replay)
