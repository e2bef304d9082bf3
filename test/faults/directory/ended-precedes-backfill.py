#!/usr/bin/env python3
"""A recording is whole when an event without missing_segments arrives, and stream.ended does not wait for that.

Trigger: the gateway is cut off from the origins for 19 s, until the publisher has ended. With CONTROL=1 it is not."""

import time

from harness import (
    BINARY,
    IS_CONTROL,
    WebhookReceiver,
    block_connections,
    deploy_cluster,
    nodes,
    read_log,
    report_verdict,
    start_process,
    tokens,
    unblock_connections,
    wait_until,
)

SEGMENT_COUNT: int = 20


def count_acks() -> int:
    return read_log("shop").count("acked")


def list_final_events() -> list[dict]:
    return [event for event in receiver.events if event["type"] in ("stream.ended", "recording.updated")]


receiver = WebhookReceiver()
deploy_cluster(("central-1",), directory_settings=receiver.settings, replica_count=1)
entry = "http://" + nodes["central-1"]["public"]
start_process("shop", [BINARY, "publish", "shop", "--relay", entry, "--token", tokens["publish"], "--duration", f"{SEGMENT_COUNT}s"])
wait_until(lambda: count_acks() >= 2, "two acks")
if not IS_CONTROL:
    block_connections(("central-1", "origin-a0"), ("central-1", "origin-b0"))
time.sleep(19)
unblock_connections()
wait_until(list_final_events, "stream.ended", 180)
wait_until(lambda: "missing_segments" not in list_final_events()[-1], "an event without missing_segments", 180)
ack_count = count_acks()
is_growing = ack_count < SEGMENT_COUNT and wait_until(lambda: count_acks() > ack_count, "later ack", 30, is_required=False)
faults = [f"only {ack_count} of {SEGMENT_COUNT} segments were stored at the last event"] * bool(is_growing)
types = [event["type"] for event in list_final_events()]
if types[0] != "stream.ended" or types.count("stream.ended") != 1 or (len(types) == 1) != IS_CONTROL:
    faults.append(f"the events are {types}")
report_verdict(faults, f"nothing was stored after {types}")
