#!/usr/bin/env python3
"""A native publisher's end record ends its show at once (docs/reference/terms.md, "Shows"), so the admin API lists its stream as ended (OP10).

Trigger: the gateway is cut off from the origins for 25 s, while several publishers reach their ends. With CONTROL=1 it is not."""

import time

from harness import (
    BINARY,
    IS_CONTROL,
    block_connections,
    call_admin,
    deploy_cluster,
    list_broadcasts,
    nodes,
    read_log,
    report_verdict,
    start_process,
    tokens,
    unblock_connections,
    wait_until,
)

DURATIONS: dict[str, int] = {f"shop-{seconds}": seconds for seconds in range(22, 28)}
REPORT_DELAY: float = 5

deploy_cluster(("central-1",), replica_count=1, relay_mbps=200)
entry = "http://" + nodes["central-1"]["public"]
for stream, seconds in DURATIONS.items():
    start_process(stream, [BINARY, "publish", stream, "--relay", entry, "--token", tokens["publish"], "--duration", f"{seconds}s"])
wait_until(lambda: all(read_log(stream).count("acked") >= 2 for stream in DURATIONS), "two acks")
if not IS_CONTROL:
    block_connections(("central-1", "origin-a0"), ("central-1", "origin-b0"))
time.sleep(25)
unblock_connections()
ended_at: dict[str, float] = {}
faults: dict[str, str] = {}
for _ in range(14):
    time.sleep(1)
    for stream in DURATIONS:
        if any(broadcast["ended"] for broadcast in list_broadcasts("central-1", stream)):
            age = time.monotonic() - ended_at.setdefault(stream, time.monotonic())
            if (state := call_admin(f"/v1/streams/{stream}")["state"]) != "ended" and age > REPORT_DELAY:
                faults[stream] = f"{stream} is {state} {age:.0f} s after its recording was listed as ended"
wait_until(lambda: ended_at, "ended recording", 0)
report_verdict(list(faults.values()), f"{len(ended_at)} streams have ended, and are listed so")
