#!/usr/bin/env python3
"""A show that an operator ends after a restore must get `stream.ended` with an epoch that it had (OP3, OP13, OP14).

Shard 1 is unreachable during the restore. Trigger: the seller starts a new publisher, and the operator runs `stream end --revoke`,
before that shard is back. With TRIGGER=end there is no new publisher. With CONTROL=1 the shard is back 6 s before the trigger."""

import os
import signal
import subprocess
import time

import operator_harness as h
from webhook_receiver import enable_webhooks, events, list_events

STREAM, FLAGS = "s17", ("--kbps", "50,60,70")  # on shard 1
EVENT_TIMEOUT = 45  # above directory.show_window plus the report delay
STARTS_PUBLISHER = os.environ.get("TRIGGER") != "end"


def restore_shard() -> None:
    subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
    for node_id in h.list_origins(1):
        h.processes[node_id].send_signal(signal.SIGCONT)


def list_ends() -> list[dict]:
    return [event for event in list_events(STREAM, "stream.ended") if event["show"] == 1]


h.deploy_cluster(shard_count=2)
enable_webhooks()
publisher = h.start_publisher(STREAM, *FLAGS)
h.wait_until(lambda: list_events(STREAM, "stream.started"), "stream.started")
time.sleep(3)
ports = ",".join(h.nodes[node_id]["address"].split(":")[1] for node_id in h.list_origins(1))
table = f"table inet faults {{ chain input {{ type filter hook input priority 0; tcp dport {{{ports}}} reject with tcp reset; }}; }}"
subprocess.run(["nft", "-f", "-"], check=True, text=True, input=table)
for node_id in h.list_origins(1):
    h.processes[node_id].send_signal(signal.SIGSTOP)
h.restore_directory("--allow-missing")
h.wait_until(lambda: h.get_status().get("leader"), "leader")
time.sleep(16)
if h.IS_CONTROL:
    restore_shard()
    time.sleep(6)
if STARTS_PUBLISHER:
    publisher.process.kill()
    h.start_publisher(STREAM, *FLAGS)
    time.sleep(4)
h.log(h.get_output("stream", "end", STREAM, "--revoke"))
if not h.IS_CONTROL:
    restore_shard()
try:
    end = h.wait_until(list_ends, "stream.ended", EVENT_TIMEOUT)[0]
except TimeoutError:
    h.report_verdict([f"show 1 got no stream.ended; the events are {[event['id'] for event in events]}"], "")
h.log(events)
is_unused = end["epoch"] != 1 and not STARTS_PUBLISHER
h.report_verdict([f"stream.ended names epoch {end['epoch']}, and the stream had only epoch 1"] if is_unused else [], "show 1 ended")
