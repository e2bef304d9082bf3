#!/usr/bin/env python3
"""OP10, AC5: a restored directory answers 503 instead of 404 for a node that may yet register (docs/reference/admin-api.md, "Confirmation").

Trigger: edge-1 is paused during a restore, and `vokalo node revoke edge-1` follows the ready status. It continues 2 s later.
CONTROL=1 leaves the restore out."""

import signal
import threading

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    get_status,
    processes,
    report_verdict,
    restore_directory,
    run_command,
    wait_until,
)

deploy_cluster(("central-1", "central-2", "edge-1"))
processes["edge-1"].send_signal(signal.SIGSTOP)
if not IS_CONTROL:
    restore_directory()
wait_until(lambda: get_status().get("ready"), "ready status")
threading.Timer(2, processes["edge-1"].send_signal, [signal.SIGCONT]).start()
result = run_command("node", "revoke", "edge-1", check=False)
error = result.stderr.decode().strip()
report_verdict([f"`node revoke edge-1` failed: {error}"] * ("404" in error), "the node is not denied")
