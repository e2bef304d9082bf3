#!/usr/bin/env python3
"""A show that ends while the directory is lost must get `stream.ended` with the ID of its start and its recording (OP3, OP13).

The seller starts the show directly after the end of the previous one. With CONTROL=1 it waits 4 s between them.
Usage: restore-renames-ended-show.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import json
import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    log,
    processes,
    report_verdict,
    request_replay,
    restore_directory,
    start_publisher,
    wait_until,
    wait_until_healthy,
)
from webhook_receiver import enable_webhooks, events, list_events

STREAMS = ("shop-1", "shop-2", "shop-3")
deploy_cluster()
enable_webhooks()
for publisher in [start_publisher(stream, "--clip", "--duration", "4s") for stream in STREAMS]:
    publisher.wait_for_exit()
time.sleep(4 if IS_CONTROL else 0)
publishers = [start_publisher(stream, "--clip") for stream in STREAMS]
wait_until(lambda: all(len(list_events(stream, "stream.started")) == 2 for stream in STREAMS), "start of each second show")
time.sleep(5)
for node_id in REPLICAS:
    processes[node_id].send_signal(signal.SIGKILL)
for publisher in publishers:
    publisher.stop_process()
restore_directory()
wait_until_healthy()
wait_until(lambda: all(len(list_events(stream, "stream.ended")) >= 2 for stream in STREAMS), "end of each second show")
time.sleep(2)
faults = []
for stream in STREAMS:
    latest = json.loads(request_replay(stream, "")[1])["broadcasts"][0]
    epoch, stored_show = latest["broadcast"]["epoch"], latest["show"]
    named = [(event["type"], event["show"]) for event in events if event["stream"] == stream and event["epoch"] == epoch]
    log(f"{stream}: epoch {epoch} is stored under show {stored_show}; its events name {named}")
    if any(show != stored_show for _, show in named):
        faults.append(f"{stream}: the events of show {stored_show} name show {named[-1][1]} after the restore")
report_verdict(faults, "the events and the recording name the same show")
