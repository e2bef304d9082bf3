#!/usr/bin/env python3
"""`vokalo export` must not answer `not_yet` ("never acknowledged", ST8) for acked segments.

A shard is added, and the stream's next epoch is exported from the origin that has its earlier epochs. An error, or any other answer,
passes. With CONTROL=1 no shard is added.
Usage: export-at-other-shard-says-not-yet.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import json
import re
import time

from operator_harness import (
    IS_CONTROL,
    define_origin,
    deploy_cluster,
    get_output,
    list_acks,
    log,
    nodes,
    report_verdict,
    run_command,
    start_node,
    start_publisher,
    wait_until,
)

STREAM: str = "s0"  # its group moves to shard 1

deploy_cluster()
start_publisher(STREAM, "--duration", "2s").wait_for_exit()
if not IS_CONTROL:
    run_command("shard", "grow", 2)
    for hall in "ab":
        start_node(define_origin(hall, 1))
    wait_until(lambda: json.loads(get_output("shard", "list", "--json"))["count"] == 2, "second shard")
time.sleep(5)
acks = list_acks(start_publisher(STREAM, "--duration", "4s").wait_for_exit())
epoch = acks[0][0]
result = run_command("export", STREAM, "--epoch", epoch, "--origin", nodes["origin-a0"]["address"], check=False)
log(f"epoch {epoch}: exit status {result.returncode}, {len(result.stdout)} bytes, {result.stderr.decode().strip()}")
ranges = [(int(first), int(last)) for first, last in re.findall(r"segments (\d+) to (\d+): not_yet", result.stderr.decode())]
wrong_count = sum(any(first <= index <= last for first, last in ranges) for _, index in acks)
report_verdict(
    [f"{wrong_count} of {len(acks)} acked segments are not_yet, with exit status {result.returncode}"] if wrong_count else [],
    "no acked segment is not_yet",
)
