#!/usr/bin/env python3
"""Two different webhook events must not have one `id`, since receivers discard repeats by it (OP14).

A show loses its input and recovers, once before a directory restore and once after. With CONTROL=1 the replicas restart with their disks.
Usage: restore-repeats-webhook-ids.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    Client,
    deploy_cluster,
    report_verdict,
    restore_directory,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
    wait_until_healthy,
)
from webhook_receiver import enable_webhooks, events, list_events


def reconnect_publisher(previous: Client, expected_count: int) -> Client:
    """Kills previous and starts another publisher. expected_count is the number of each event type afterwards."""
    previous.process.kill()
    wait_until(lambda: len(list_events("shop", "stream.unhealthy")) >= expected_count, "stream.unhealthy")
    replacement = start_publisher("shop", "--kbps", "100,200,300")
    wait_until(lambda: len(list_events("shop", "stream.recovered")) >= expected_count, "stream.recovered")
    time.sleep(2)
    return replacement


deploy_cluster()
enable_webhooks()
publisher = start_publisher("shop", "--kbps", "100,200,300")
wait_until(lambda: list_events("shop", "stream.started"), "stream.started")
publisher = reconnect_publisher(publisher, 1)
if IS_CONTROL:
    for node_id in REPLICAS:
        stop_node(node_id, signal.SIGKILL)
    for node_id in REPLICAS:
        start_node(node_id)
else:
    restore_directory()
wait_until_healthy()
time.sleep(3)
reconnect_publisher(publisher, 2)
first_by_id = {event["id"]: event for event in reversed(events)}
# docs/guides/recovery.md announces the second stream.started, which may count as a repeat.
report_verdict(
    [
        f"id {event['id']} names an event of epoch {first_by_id[event['id']]['epoch']} and a later one of epoch {event['epoch']}"
        for event in events
        if event["type"] != "stream.started" and event != first_by_id[event["id"]]
    ],
    "every event has its own id",
)
