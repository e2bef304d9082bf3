#!/usr/bin/env python3
"""An epoch must replay from its own shard while the group's earlier shard is down (OP5; in docs/internals/storage.md only a list needs both).

With CONTROL=1 shard 0 keeps running.
Usage: moved-epoch-replay-needs-earlier-shard.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import json
import signal
import time

from operator_harness import (
    IS_CONTROL,
    define_origin,
    deploy_cluster,
    export_epoch,
    get_output,
    list_acks,
    list_origins,
    report_verdict,
    request_replay,
    run_command,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
)

STREAM: str = "s0"  # its group moves to shard 1

deploy_cluster()
run_command("shard", "grow", 2)
for hall in "ab":
    start_node(define_origin(hall, 1))
wait_until(lambda: json.loads(get_output("shard", "list", "--json"))["count"] == 2, "second shard")
time.sleep(3)
epoch = list_acks(start_publisher(STREAM, "--clip", "--duration", "4s").wait_for_exit())[0][0]
if not export_epoch("origin-a1", STREAM, epoch)[0]:
    raise RuntimeError(f"epoch {epoch} is not on shard 1")
for node_id in [] if IS_CONTROL else list_origins(0):
    stop_node(node_id, signal.SIGKILL)
time.sleep(5)
status, body = request_replay(STREAM, f"/{epoch}/video.mp4")
report_verdict(
    [] if status == 200 else [f"epoch {epoch} has status {status} although both halls of its shard run: {body.decode().strip()}"],
    f"epoch {epoch} replays",
)
