#!/usr/bin/env python3
"""During a restore of the directory, the admin commands must not answer that a running broadcast does not exist (OP3, OP10).

They run directly after step 3 of docs/guides/recovery.md. With CONTROL=1 the replicas restart with their disks.
Usage: restore-denies-live-stream.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    Client,
    deploy_cluster,
    list_acks,
    log,
    report_verdict,
    restore_directory,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
    wait_until_healthy,
)

deploy_cluster()
publishers = [start_publisher(stream, "--clip") for stream in ("shop", "banned")]
wait_until(lambda: all(len(list_acks(publisher)) > 3 for publisher in publishers), "acks")
if IS_CONTROL:
    for node_id in REPLICAS:
        stop_node(node_id, signal.SIGKILL)
    for node_id in REPLICAS:
        start_node(node_id)
else:
    restore_directory()
commands = [("stream", "end", "banned"), ("stream", "cue", "shop", "{}"), ("stream", "show", "shop"), ("stream", "list")]
faults = []
for arguments, client in [(arguments, Client(*arguments)) for arguments in commands]:
    output = " ".join(line for _, line in client.wait_for_exit().lines)
    log(f"{' '.join(arguments)}: exit status {client.process.returncode}: {output[:100]}")
    if "status 404" in output:
        faults.append(f"`{' '.join(arguments)}` gets 404 for a live stream")
    elif arguments[1] == "list" and client.process.returncode == 0 and "shop" not in output:
        faults.append("`stream list` succeeds without the live stream")
wait_until_healthy()
time.sleep(2)
assert publishers[0].process.poll() is None, "the broadcast of shop has ended"
log("the stream banned is still on air:", publishers[1].process.poll() is None)
report_verdict(faults, "no command has denied a live stream")
