#!/usr/bin/env python3
"""A show that ends just before the directory's disks are lost must get `stream.ended` after the restore (OP14).

The receiver answers 503 from the first `stream.ended` on. The replicas are killed at that request, before the event
has entered the checkpoint. With CONTROL=1 they keep their disks."""

import contextlib
import signal
import threading
from unittest import mock

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    processes,
    report_verdict,
    restore_directory,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
    wait_until_ready,
)
from webhook_receiver import WebhookHandler, enable_webhooks, list_events

is_killed = threading.Event()


def kill_replicas(handler: WebhookHandler) -> None:
    for node_id in REPLICAS:
        processes[node_id].kill()
    is_killed.set()
    handler.send_error(503)


deploy_cluster()
enable_webhooks()
publisher = start_publisher("shop", "--kbps", "100,200,300")
wait_until(lambda: list_events("shop", "stream.started"), "stream.started")
with mock.patch.object(WebhookHandler, "do_POST", kill_replicas):
    publisher.stop_process()
    wait_until(is_killed.is_set, "request with stream.ended")
if IS_CONTROL:
    for node_id in REPLICAS:
        stop_node(node_id, signal.SIGKILL)
        start_node(node_id)
else:
    restore_directory()
wait_until_ready()
with contextlib.suppress(TimeoutError):
    wait_until(lambda: list_events("shop", "stream.ended"), "stream.ended", 15)
shows = [event["show"] for event in list_events("shop", "stream.ended")]
report_verdict([] if set(shows) == {1} else [f"stream.ended came for shows {shows}, expected 1"], "the show got stream.ended")
