#!/usr/bin/env python3
"""A directory that is restored with --allow-missing must not wait for the lost origin (OP3; docs/guides/recovery.md, step 2).

Shard 1 is requested, and only its hall a runs. Hall b and the replicas' disks are lost, and --origins names every surviving origin.
With CONTROL=1 the origin of shard 1 is not started.
Usage: restore-counts-origin-of-requested-shard.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import json
import signal
import time

from operator_harness import (
    IS_CONTROL,
    ROOT,
    define_origin,
    deploy_cluster,
    log,
    report_verdict,
    restore_directory,
    run_command,
    start_node,
    start_publisher,
    stop_node,
    wait_until,
)

OPEN_TIMEOUT: int = 35

deploy_cluster()
run_command("shard", "grow", 2)
if not IS_CONTROL:
    start_node(define_origin("a", 1))
time.sleep(3)
stop_node("origin-b0", signal.SIGKILL, erase_disk=True)
restore_directory("--allow-missing")
publisher = start_publisher("shop", "--kbps", "50,100,150")
try:
    wait_until(lambda: any(" connected " in line for _, line in list(publisher.lines)), "broadcast", OPEN_TIMEOUT)
except TimeoutError:
    log(publisher.lines[-1:], "missing_origin_count:", json.load(open(f"{ROOT}/checkpoint.json")).get("missing_origin_count", 0))
    report_verdict([f"no broadcast can start {OPEN_TIMEOUT} s after a restore with --allow-missing"], "")
report_verdict([], "a broadcast starts after the restore")
