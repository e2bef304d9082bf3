#!/usr/bin/env python3
"""A show that got `stream.started` must get `stream.ended` after a restore, if an origin of its shard has kept running (OP13, OP14).

Shard 1 is unreachable during the restore. Trigger: the seller starts a new publisher before that shard is back.
With CONTROL=1 it does so 6 s after the shard is back."""

import json
import signal
import subprocess
import time

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    get_output,
    get_status,
    list_acks,
    list_origins,
    nodes,
    processes,
    report_verdict,
    restore_directory,
    start_publisher,
    wait_until,
)
from webhook_receiver import enable_webhooks, events, list_events

STREAM, FLAGS = "s17", ("--kbps", "50,60,70")
EVENT_TIMEOUT = 45  # above directory.show_window plus the report delay


def restore_shard() -> None:
    subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
    for node_id in list_origins(1):
        processes[node_id].send_signal(signal.SIGCONT)


deploy_cluster(shard_count=2)
enable_webhooks()
publisher = start_publisher(STREAM, *FLAGS)
wait_until(lambda: list_events(STREAM, "stream.started"), "stream.started")
if json.loads(get_output("stream", "show", STREAM, "--json"))["shard"] != 1:
    raise RuntimeError(f"{STREAM} is not on shard 1")
time.sleep(3)
ports = ",".join(nodes[node_id]["address"].split(":")[1] for node_id in list_origins(1))
table = f"table inet faults {{ chain input {{ type filter hook input priority 0; tcp dport {{{ports}}} reject with tcp reset; }}; }}"
subprocess.run(["nft", "-f", "-"], check=True, text=True, input=table)
for node_id in list_origins(1):
    processes[node_id].send_signal(signal.SIGSTOP)
restore_directory("--allow-missing")
wait_until(lambda: get_status().get("leader"), "leader")
time.sleep(16)
if IS_CONTROL:
    restore_shard()
    time.sleep(6)
publisher.process.kill()
publisher = start_publisher(STREAM, *FLAGS)
if not IS_CONTROL:
    time.sleep(4)
    restore_shard()
wait_until(lambda: len(list_acks(publisher)) >= 5, "acks of the new publisher")
publisher.stop_process()
try:
    wait_until(lambda: any(event["show"] == 1 for event in list_events(STREAM, "stream.ended")), "stream.ended", EVENT_TIMEOUT)
except TimeoutError:
    report_verdict([f"show 1 got no stream.ended; the events are {[(event['type'], event['show']) for event in events]}"], "")
report_verdict([], "show 1 got stream.ended")
