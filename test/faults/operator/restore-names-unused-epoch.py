#!/usr/bin/env python3
"""After a directory restore, `stream end` and its webhook must name the epoch that was on air (OP10, OP13).

With CONTROL=1 there is no restore.
Usage: restore-names-unused-epoch.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import time

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    get_output,
    list_acks,
    log,
    report_verdict,
    request_replay,
    restore_directory,
    start_publisher,
    wait_until,
    wait_until_healthy,
)
from webhook_receiver import enable_webhooks, list_events

deploy_cluster()
enable_webhooks()
publisher = start_publisher("shop", "--kbps", "50,100,150")
expected_epoch: int = wait_until(lambda: list_acks(publisher), "ack")[0][0]
wait_until(lambda: list_events("shop", "stream.started"), "stream.started")
if not IS_CONTROL:
    restore_directory()
    wait_until_healthy()
time.sleep(3)
log(get_output("stream", "end", "shop"))
event = wait_until(lambda: list_events("shop", "stream.ended"), "stream.ended")[0]
status, _ = request_replay("shop", f"/{event['epoch']}/index.m3u8")
report_verdict(
    [f"stream.ended names epoch {event['epoch']} (replay status {status}), but the show's only epoch is {expected_epoch}"]
    if event["epoch"] != expected_epoch
    else [],
    f"stream.ended names epoch {expected_epoch}",
)
