#!/usr/bin/env python3
"""The status never counts more viewers than there are.

Trigger: the relay with most viewers is frozen, and they resume elsewhere. With CONTROL=1 it keeps running."""

import signal
import time

from harness import (
    BINARY,
    IS_CONTROL,
    Broadcaster,
    call_admin,
    deploy_cluster,
    get_status,
    nodes,
    processes,
    report_verdict,
    start_process,
    wait_until,
)

VIEWER_COUNT: int = 4


def count_viewers() -> int:
    return sum(tier["viewer_count"] for tier in get_status()["tiers"].values())


deploy_cluster(("central-1", "edge-1", "edge-2"), replica_count=1)
Broadcaster("central-1", "shop").start_sending()
for index in range(VIEWER_COUNT):
    start_process(f"viewer-{index}", [BINARY, "watch", "shop", "--relay", "http://" + nodes["edge-1"]["public"]])
wait_until(lambda: count_viewers() == VIEWER_COUNT, "viewers")
highest_count = 0
for _ in range(4):  # the heartbeats' phases decide whether the reports overlap
    time.sleep(4)
    relays = [node for node in call_admin("/v1/nodes") if node["tier"] != "origin"]
    relay = processes[max(relays, key=lambda node: node["last_report"]["viewer_count"])["id"]]
    if not IS_CONTROL:
        relay.send_signal(signal.SIGSTOP)
    deadline = time.monotonic() + 2.5
    while time.monotonic() < deadline:
        highest_count = max(highest_count, count_viewers())
        time.sleep(0.02)
    relay.send_signal(signal.SIGCONT)
    if highest_count > VIEWER_COUNT:
        break
report_verdict(
    [f"the status counted {highest_count} of {VIEWER_COUNT} viewers"] * (highest_count > VIEWER_COUNT), "no viewer counted twice"
)
