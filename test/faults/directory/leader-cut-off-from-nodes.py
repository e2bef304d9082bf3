#!/usr/bin/env python3
"""A leader that keeps its quorum, but that no relay or origin reaches, must be replaced (DI3, OP14).

Trigger: the nodes' packets to the leader are dropped. With CONTROL=1 those to a follower are.
Usage: leader-cut-off-from-nodes.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import time

from harness import (
    IS_CONTROL,
    Broadcaster,
    WebhookReceiver,
    block_connections,
    deploy_cluster,
    get_status,
    log_message,
    nodes,
    replica_ids,
    report_verdict,
    send_request,
    tokens,
    wait_until,
)


def request_grant() -> bool:
    return send_request(nodes["central-2"]["public"], "POST", "/v1/streams/new/ingest", tokens["publish"])[0] == 200


receiver = WebhookReceiver()
deploy_cluster(("central-1", "central-2", "edge-1"), directory_settings=receiver.settings)
Broadcaster("central-1", "healthy").start_sending()
wait_until(lambda: receiver.list_events("healthy"), "stream.started")
time.sleep(8)
leader = get_status()["leader"]
isolated = next(name for name in replica_ids if (name == leader) != IS_CONTROL)
block_connections(*((name, isolated) for name in nodes if name not in replica_ids))
start = time.monotonic()
faults = [] if wait_until(request_grant, "grant", 12, False) else ["no broadcast could start"]
log_message(f"waited {time.monotonic() - start:.1f} s for a grant")
time.sleep(8)
if len(receiver.list_events("healthy")) > 1:
    faults.append(f"a healthy stream got the event {receiver.list_events('healthy')[1][:2]}")
report_verdict(faults, "a replica that the nodes reach leads")
