#!/usr/bin/env python3
"""A plain HTTP request that its caller has given up must not undo a later change (AC1, OP10).

Trigger: requests for the policy `public` wait at a paused follower while `token` is set at the others. The callers first
close their connections, and then leave them open, as a proxy does. With CONTROL=1 no request waits.
Usage: abandoned-http-request-runs-later.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import http.client
import signal
import time

from harness import (
    IS_CONTROL,
    call_admin,
    deploy_cluster,
    get_status,
    nodes,
    processes,
    replica_ids,
    report_verdict,
    run_binary,
    tokens,
    wait_until,
)

deploy_cluster()
faults = []
for closes in True, False:
    leader = get_status()["leader"]
    paused = next(name for name in replica_ids if name != leader)
    processes[paused].send_signal(signal.SIGSTOP)
    connections = [http.client.HTTPConnection(nodes[paused]["admin"]) for _ in range(0 if IS_CONTROL else 30)]
    for connection in connections:
        connection.request("PATCH", "/v1/policy", '{"playback": "public"}', {"Authorization": "Bearer " + tokens["admin"]})
        if closes:
            connection.close()
    time.sleep(0 if closes else 2)
    run_binary("policy", "set", "--playback", "token", admin_ids=[name for name in replica_ids if name != paused])
    processes[paused].send_signal(signal.SIGCONT)
    time.sleep(3)
    if wait_until(lambda: call_admin("/v1/policy"), "policy")["playback"] != "token":
        faults.append(f"a request whose connection was {'closed' if closes else 'open'} undid the later policy")
report_verdict(faults, "the last confirmed policy stayed in effect")
