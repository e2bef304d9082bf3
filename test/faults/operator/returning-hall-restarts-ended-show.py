#!/usr/bin/env python3
"""A hall that has missed a restore must not start an ended show again (OP13, OP14).

Hall b is unreachable from the first show on, and during the restore. The seller ends three shows cleanly. Trigger: it has a grant
for the fourth, and has not attached it, when hall b returns. With CONTROL=1 it has no such grant."""

import signal
import subprocess
import time

import operator_harness as h
from webhook_receiver import enable_webhooks, events, list_events

STREAM, FLAGS, HALL = "shop", ("--kbps", "50,60,70", "--ack-timeout", "1s"), "origin-b0"


def publish_show(restores_directory: bool = False) -> None:
    start_count, end_count = len(list_events(STREAM, "stream.started")), len(list_events(STREAM, "stream.ended"))
    publisher = h.start_publisher(STREAM, *FLAGS)
    h.wait_until(lambda: len(list_events(STREAM, "stream.started")) > start_count, "start of the show")
    time.sleep(3)
    if restores_directory:
        port = h.nodes[HALL]["address"].split(":")[1]
        table = f"table inet faults {{ chain input {{ type filter hook input priority 0; tcp dport {port} reject with tcp reset; }}; }}"
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=table)
        h.processes[HALL].send_signal(signal.SIGSTOP)
        h.restore_directory("--allow-missing")
        h.wait_until(lambda: len(list_events(STREAM, "stream.started")) == 2, "adoption of the show")
    publisher.stop_process()
    h.wait_until(lambda: len(list_events(STREAM, "stream.ended")) > end_count, "end of the show", 50)


h.deploy_cluster()
enable_webhooks()
publish_show(restores_directory=True)
publish_show()
publish_show()
if not h.IS_CONTROL:
    token = h.get_output("token", "publish", STREAM)
    h.wait_until(
        lambda: h.send_request(h.nodes["central-1"]["public"], "POST", f"/v1/streams/{STREAM}/ingest?pin=1", token)[0] == 200, "grant"
    )
earlier_count = len(events)
subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
h.processes[HALL].send_signal(signal.SIGCONT)
h.wait_until_ready()
time.sleep(10)
later_events = [(event["type"], event["show"], event["epoch"]) for event in events[earlier_count:]]
fault = f"{len(later_events)} events followed the end of the last show; the first (type, show, epoch) are {later_events[:4]}"
h.report_verdict([fault] if later_events else [], "no show started again")
