#!/usr/bin/env python3
"""`vokalo node drain` succeeds once a relay is empty, so that one with a failed disk can be replaced (SC1, SC2).

Trigger: an edge's data_directory is remounted read-only, as after a disk error. With CONTROL=1 it stays writable.
With NO_CACHE=1 it is read-only from the start, so it has no cached view.
Usage: read-only-disk-blocks-drain.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import os
import subprocess

from harness import (
    BINARY,
    IS_CONTROL,
    ROOT,
    call_admin,
    define_relay,
    deploy_cluster,
    get_status,
    processes,
    report_verdict,
    run_binary,
    start_process,
    wait_until,
    wait_until_ready,
)

DRAIN_TIMEOUT: int = 20
has_cache: bool = IS_CONTROL or os.environ.get("NO_CACHE") != "1"
data_directory: str = f"{ROOT}/edge-1"

deploy_cluster()
define_relay("edge-1")
os.mkdir(data_directory)
shell_text: str = 'mount -t tmpfs -o "$1" none "$2" && exec "$3" relay --config "$2.yaml"'
start_process("edge-1", ["unshare", "-m", "sh", "-c", shell_text, "sh", "rw" if has_cache else "ro", data_directory, BINARY])
wait_until_ready(["edge-1"])
if has_cache:
    wait_until(lambda: os.path.exists(f"/proc/{processes['edge-1'].pid}/root{data_directory}/view.v1"), "cached view")
if has_cache and not IS_CONTROL:
    remount = ["nsenter", "-m", "-t", str(processes["edge-1"].pid), "mount", "-o", "remount,ro", data_directory]
    wait_until(lambda: subprocess.run(remount).returncode == 0, "read-only mount")
try:
    is_drained = run_binary("node", "drain", "edge-1", check=False, timeout=DRAIN_TIMEOUT).returncode == 0
except subprocess.TimeoutExpired:
    is_drained = False
state, problems = call_admin("/v1/nodes/edge-1")["state"], [problem["kind"] for problem in get_status()["problems"]]
report_verdict(
    [] if is_drained else [f"a relay without clients is {state} after a drain of {DRAIN_TIMEOUT} s; the status has problems {problems}"],
    "the relay was sealed",
)
