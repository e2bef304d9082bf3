#!/usr/bin/env python3
"""Webhook events that are queued for a failing receiver must be delivered after a directory restore.

A show starts and ends while the receiver answers 503. With CONTROL=1 the replicas restart with their disks.
"""

import contextlib
import signal
import time
from unittest import mock

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    report_verdict,
    restore_directory,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
    wait_until_ready,
)
from webhook_receiver import WebhookHandler, enable_webhooks, list_events

deploy_cluster()
enable_webhooks()
with mock.patch.object(WebhookHandler, "do_POST", lambda handler: handler.send_error(503)):
    start_publisher("shop", "--kbps", "100,200,300", "--duration", "3s").wait_for_exit()
    time.sleep(5)
    if IS_CONTROL:
        for node_id in REPLICAS:
            stop_node(node_id, signal.SIGKILL)
        for node_id in REPLICAS:
            start_node(node_id)
    else:
        restore_directory()
wait_until_ready()
with contextlib.suppress(TimeoutError):
    wait_until(lambda: list_events("shop", "stream.ended"), "stream.ended", 15)
report_verdict(
    [
        f"no {event_type} within 15 s of readiness"
        for event_type in ("stream.started", "stream.ended")
        if not list_events("shop", event_type)
    ],
    "the queued events were delivered",
)
