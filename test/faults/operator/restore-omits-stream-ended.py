#!/usr/bin/env python3
"""A show that got `stream.started` and ends while the directory is down must get `stream.ended` (OP13, OP14).

The publisher ends cleanly between the replicas' loss and their restore, under 30 s before the directory is ready.
With CONTROL=1 the replicas keep their disks.
Usage: restore-omits-stream-ended.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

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
    wait_until_healthy,
)
from webhook_receiver import enable_webhooks, list_events

EVENT_TIMEOUT: int = 45  # above directory.show_window plus the report delay

deploy_cluster()
enable_webhooks()
publisher = start_publisher("shop", "--kbps", "100,200,300")
wait_until(lambda: list_events("shop", "stream.started"), "stream.started")
time.sleep(3)
for node_id in REPLICAS:
    processes[node_id].kill()
publisher.stop_process()
if IS_CONTROL:
    for node_id in REPLICAS:
        stop_node(node_id, signal.SIGKILL)
        start_node(node_id)
else:
    restore_directory()
wait_until_healthy()
start_publisher("other", "--kbps", "100,200,300", "--duration", "2s").wait_for_exit()
wait_until(lambda: list_events("other", "stream.ended"), "event of another stream")
try:
    wait_until(lambda: list_events("shop", "stream.ended"), "stream.ended", EVENT_TIMEOUT)
except TimeoutError:
    report_verdict([f"show 1 got stream.started, and no stream.ended within {EVENT_TIMEOUT} s of the restore"], "")
report_verdict([], "the show got stream.ended")
