#!/usr/bin/env python3
"""A ticket that a healthy relay has just issued must be valid at every other relay, also while nodes are revoked (AC6, AD3).

Six stopped edges are revoked 0.4 s apart, as by a shell loop. A viewer keeps joining at central-1 and resuming at each edge.
With CONTROL=1 the revocations are 5 s apart.
Usage: consecutive-revocations-refuse-new-tickets.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import http.client
import json
import signal
import threading
import time

from operator_harness import (
    ADMIN_ADDRESSES,
    IS_CONTROL,
    deploy_cluster,
    get_output,
    list_acks,
    nodes,
    report_verdict,
    start_publisher,
    stop_node,
    wait_until,
)

EDGE_IDS = ("edge-1", "edge-2", "edge-3")
REVOKED_IDS = tuple(f"edge-{number}" for number in range(11, 17))


def request_session(relay_id: str, query: str) -> tuple[int, str]:
    """Returns the status of a live request, and the ticket of its session record or the error body."""
    connection = http.client.HTTPConnection(nodes[relay_id]["public"], timeout=5)
    try:
        connection.request("GET", f"/v1/streams/shop/live?pin=1&{query}")
        response = connection.getresponse()
        if response.status != 200:
            return response.status, response.read().decode().strip()
        return 200, json.loads(response.read(int.from_bytes(response.read(5)[1:], "big")))["ticket"]
    finally:
        connection.close()


def revoke_nodes() -> None:
    admin_token = get_output("token", "admin")
    for node_id in REVOKED_IDS:
        connection = http.client.HTTPConnection(ADMIN_ADDRESSES[0], timeout=15)
        connection.request("POST", "/v1/trust/withdrawals", json.dumps({"node": node_id}), {"Authorization": "Bearer " + admin_token})
        connection.getresponse().read()
        connection.close()
        time.sleep(5 if IS_CONTROL else 0.4)
    time.sleep(5)


deploy_cluster(("central-1", "central-2", *EDGE_IDS, *REVOKED_IDS))
for revoked_id in REVOKED_IDS:
    stop_node(revoked_id, signal.SIGKILL)
publisher = start_publisher("shop", "--kbps", "50,100,150")
wait_until(lambda: len(list_acks(publisher)) >= 4, "acks")
revoker = threading.Thread(target=revoke_nodes)
revoker.start()
resume_count, refusals = 0, []
while revoker.is_alive():
    for edge_id in EDGE_IDS:
        requested_at = time.monotonic()
        status, ticket = request_session("central-1", "")
        if status != 200:
            continue
        status, body = request_session(edge_id, f"ticket={ticket}")
        if time.monotonic() - requested_at < 0.5:
            resume_count += 1
            if status == 401:
                refusals.append((requested_at, body))
    time.sleep(0.05)
if resume_count < 30 or len(json.loads(get_output("trust", "show", "--json"))["revoked"]) != len(REVOKED_IDS):
    raise RuntimeError(f"resume_count is {resume_count}, or a revocation failed")
report_verdict(
    [
        f"{len(refusals)} of {resume_count} resumes with a ticket under 0.5 s old got 401, over {refusals[-1][0] - refusals[0][0]:.1f} s: {refusals[0][1]}"
    ]
    if refusals
    else [],
    f"none of {resume_count} resumes got 401",
)
