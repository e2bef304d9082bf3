#!/usr/bin/env python3
"""A relay that the directory has as sealed must admit no viewer (SC1), also if its disk has a view from before the seal.

Trigger: a sealed edge restarts with that view, as after a seal on a read-only disk, and cannot reach the directory.
Viewers try to resume at it from its start. With CONTROL=1 it keeps the view with its seal."""

import contextlib
import pathlib
import signal
import time

from harness import (
    IS_CONTROL,
    ROOT,
    Broadcaster,
    Viewer,
    block_connections,
    call_admin,
    deploy_cluster,
    join_viewer,
    kill_process,
    replica_ids,
    report_verdict,
    start_process,
    wait_until,
)

deploy_cluster(("central-1", "central-2", "edge-1"), replica_count=1)
Broadcaster("central-1", "shop").start_sending()
viewer = join_viewer("central-1", "shop")
ticket = wait_until(lambda: viewer.sessions, "session record")[0]["ticket"]
time.sleep(3)  # the edge has cached the final placement
view_path = pathlib.Path(f"{ROOT}/edge-1/view.v1")
active_view = view_path.read_bytes()
kill_process("edge-1", signal.SIGTERM)
wait_until(lambda: call_admin("/v1/nodes/edge-1")["state"] == "sealed", "seal")
time.sleep(2)  # the parents have the view with the seal
block_connections(*(("edge-1", name) for name in replica_ids))
statuses = []
for _ in range(3):
    if not IS_CONTROL:
        view_path.write_bytes(active_view)
    start_process("edge-1")
    answer_count = len(statuses)
    while len(statuses) < answer_count + 100:
        time.sleep(0.005)
        with contextlib.suppress(OSError, IndexError):
            statuses.append(Viewer("edge-1", "shop", f"&ticket={ticket}&after=0").status)
    kill_process("edge-1")
report_verdict([f"{statuses.count(200)} resumes were admitted"] * (200 in statuses), f"the resumes got statuses {set(statuses)}")
