#!/usr/bin/env python3
"""A stream's viewer_count never has a frozen relay's viewers twice.

Trigger: the relay with the viewers is frozen, and they resume elsewhere. With CONTROL=1 it keeps running."""

import signal
import time

from harness import BINARY, IS_CONTROL, Broadcaster, call_admin, deploy_cluster, nodes, processes, report_verdict, start_process, wait_until

VIEWER_COUNT: int = 4


def count_viewers() -> int:
    return wait_until(lambda: call_admin("/v1/streams/shop"), "stream")["viewer_count"]


# With fewer edges a viewer can fail over to the central relay, from which it is handed off again.
deploy_cluster(("central-1", *(f"edge-{index}" for index in range(1, 9))), replica_count=1)
Broadcaster("central-1", "shop").start_sending()
for index in range(VIEWER_COUNT):
    start_process(f"viewer-{index}", [BINARY, "watch", "shop", "--relay", "http://" + nodes["edge-1"]["public"]])
highest_count = 0
for _ in range(3):  # the heartbeats' phases decide whether the reports overlap
    wait_until(lambda: count_viewers() == VIEWER_COUNT, "viewers")
    time.sleep(5)
    relays = [relay for relay in call_admin("/v1/streams/shop/relays") if relay["tier"] == "edge"]
    if relays and not IS_CONTROL:
        processes[relays[0]["node"]].send_signal(signal.SIGSTOP)
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        highest_count = max(highest_count, count_viewers())
        time.sleep(0.02)
report_verdict([f"the stream had {highest_count} of {VIEWER_COUNT} viewers"] * (highest_count > VIEWER_COUNT), "no viewer counted twice")
