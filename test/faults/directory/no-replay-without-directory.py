#!/usr/bin/env python3
"""Recordings are served while the directory is down.

Trigger: both halls restart during the outage. With CONTROL=1 they keep running."""

from harness import (
    IS_CONTROL,
    Broadcaster,
    deploy_cluster,
    kill_process,
    list_broadcasts,
    nodes,
    report_verdict,
    send_request,
    start_process,
    tokens,
    wait_until,
)

deploy_cluster(("central-1",), replica_count=1)
broadcaster = Broadcaster("central-1", "shop")
broadcaster.send_segments(2)
broadcaster.end_broadcast()
wait_until(lambda: list_broadcasts("central-1", "shop"), "recording")
kill_process("directory-1")
for action in () if IS_CONTROL else (kill_process, start_process):
    for name in "origin-a0", "origin-b0":
        action(name)
is_listed = wait_until(
    lambda: send_request(nodes["central-1"]["public"], "GET", "/v1/streams/shop/broadcasts", tokens["replay"])[0] == 200,
    "listing",
    10,
    is_required=False,
)
report_verdict(["replay is refused for 10 s after both halls have restarted"] * (not is_listed), "the recording is listed")
