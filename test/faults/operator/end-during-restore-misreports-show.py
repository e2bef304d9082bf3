#!/usr/bin/env python3
"""OP3, OP13: a show that an operator ends during a restore of the directory gets `stream.ended`, with the epoch that was on air.

Trigger: `stream end --revoke` and `delete-recordings` are run once the restored replicas have started. The CLI retries until the
directory accepts them. CONTROL=1 runs them 3 s after the status is ready."""

import time
from concurrent.futures import ThreadPoolExecutor

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    get_output,
    list_acks,
    log,
    report_verdict,
    restore_directory,
    start_publisher,
    wait_until,
    wait_until_healthy,
)
from webhook_receiver import enable_webhooks, list_events

STREAMS = [f"shop-{index}" for index in range(12)]


def end_show(index: int) -> str:
    time.sleep(index * 0.09)
    arguments = ("delete-recordings", STREAMS[index], "--yes") if index % 2 else ("end", STREAMS[index], "--revoke")
    return get_output("stream", *arguments).splitlines()[0]


deploy_cluster()
enable_webhooks()
publishers = [start_publisher(stream, "--kbps", "50,100,150") for stream in STREAMS]
wait_until(lambda: all(map(list_acks, publishers)) and all(list_events(stream, "stream.started") for stream in STREAMS), "stream.started")
time.sleep(3)
restore_directory()
if IS_CONTROL:
    wait_until_healthy()
    time.sleep(3)
with ThreadPoolExecutor(len(STREAMS)) as pool:
    answers = list(pool.map(end_show, range(len(STREAMS))))
wait_until_healthy()
time.sleep(8)
faults = []
for stream, publisher, answer in zip(STREAMS, publishers, answers):
    expected_epochs = [list_acks(publisher)[0][0]]
    epochs = sorted({event["epoch"] for event in list_events(stream, "stream.ended")})
    log(answer, "stream.ended has the epochs", epochs)
    if epochs != expected_epochs:
        faults.append(f"{stream} has stream.ended with the epochs {epochs}, expected {expected_epochs}")
report_verdict(faults, "every show has stream.ended with its epoch")
