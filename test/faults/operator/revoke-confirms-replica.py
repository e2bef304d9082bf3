#!/usr/bin/env python3
"""`node revoke --force` of a directory replica must fail, or its certificate must be refused afterwards (AC5: "the ID never returns").

directory-3 is replaced by directory-4 at the same address, and then revoked. With CONTROL=1 it is revoked without a replacement.
Usage: revoke-confirms-replica.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

from operator_harness import (
    IS_CONTROL,
    REPLICAS,
    define_node,
    deploy_cluster,
    get_status,
    is_ready,
    log,
    nodes,
    report_verdict,
    run_command,
    start_node,
    stop_node,
    wait_until,
    wait_until_healthy,
)

deploy_cluster()
stop_node("directory-3", signal.SIGKILL)
if not IS_CONTROL:
    start_node(define_node("directory-4", "directory", nodes["directory-3"]["settings"], REPLICAS["directory-3"]))
    time.sleep(4)
    wait_until_healthy()
result = run_command("node", "revoke", "directory-3", "--force", check=False)
log(f"exit status {result.returncode}:", (result.stdout + result.stderr).decode().strip())
if result.returncode:
    report_verdict([], "the revocation of a replica is refused")
if not IS_CONTROL:
    stop_node("directory-4")
time.sleep(5)
start_node("directory-3")
try:
    wait_until(lambda: is_ready("directory-3"), "readiness of directory-3", timeout=15)
except TimeoutError:
    report_verdict([], "the revoked replica is refused")
time.sleep(1)
log([(replica.get("id"), replica["phase"]) for replica in get_status()["replicas"]])
report_verdict(["the revocation of directory-3 is confirmed and listed, but its certificate has rejoined the Raft group as a voter"], "")
