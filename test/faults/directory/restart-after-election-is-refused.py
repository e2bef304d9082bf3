#!/usr/bin/env python3
"""A node that restarts within its lease is activated, and is not reported down while it runs (OP7, OP11, DI6).

Trigger: a rolling restart takes an origin directly after the leader, once every node is ready. With CONTROL=1 it takes a follower first.
Usage: restart-after-election-is-refused.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

from harness import (
    IS_CONTROL,
    call_admin,
    deploy_cluster,
    kill_process,
    log_message,
    nodes,
    replica_ids,
    report_verdict,
    start_process,
    wait_until_ready,
)

ROUND_COUNT: int = 4  # the origin must stop before its first heartbeat to the new leader


def restart_node(name: str) -> None:
    started_at = time.monotonic()
    kill_process(name, signal.SIGTERM)
    start_process(name)
    wait_until_ready(list(nodes))
    log_message(f"every node is ready {time.monotonic() - started_at:.1f} s after the restart of {name}")


deploy_cluster()
time.sleep(3)
for _ in range(ROUND_COUNT):
    leader_address = call_admin("/v1/replica")["leader_address"]
    restart_node(next(name for name in replica_ids if (nodes[name]["address"] == leader_address) != IS_CONTROL))
    restart_node("origin-a0")
    time.sleep(4)
    if summaries := [incident["summary"] for incident in call_admin("/v1/incidents") if incident["severity"] == "critical"]:
        report_verdict([f"a restart of under a second has the critical incidents {summaries}"], "")
report_verdict([], "no running node was reported down")
