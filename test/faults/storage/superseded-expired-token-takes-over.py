#!/usr/bin/env python3
"""AC2: a guest was superseded by the seller, whose token is older but valid. The guest's token then expires.

Both halls restart, and the guest asks for a grant with its expired token and its superseded grant. With TRIGGER=leader the
directory's leader is killed instead. CONTROL=1 leaves the fault out. The case passes if the seller's broadcast is not superseded.
"""

import base64
import hmac
import http.client
import json
import os
import struct
import time

from storage_harness import (
    ADMIN_ADDRESSES,
    IS_CONTROL,
    ORIGINS,
    REPLICAS,
    ROOT,
    Broadcaster,
    call_admin,
    deploy_cluster,
    kill_node,
    log_step,
    poll_until,
    report_verdict,
    start_node,
    tokens,
    wait_until_ready,
)

CLOCK_TOLERANCE = 60


def issue_token(issued_at: int, expires_at: int) -> str:
    with open(f"{ROOT}/keys/backend/compact.key", "rb") as file:
        key = base64.b64decode(b"".join(file.read().splitlines()[1:-1]))
    header = struct.pack(">BIII", 2, issued_at, expires_at, 0)
    return base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")


def request_reopening() -> dict | None:
    connection = http.client.HTTPConnection(address, timeout=10)
    headers = {"Authorization": "Bearer " + guest_token, "Vokalo-Previous-Grant": guest.grant["grant"]}
    connection.request("POST", "/v1/streams/shop/ingest?pin=1", headers=headers)
    response = connection.getresponse()
    return json.loads(response.read()) if response.status == 200 else None


address, now = deploy_cluster()[0], int(time.time())
guest_token, seller_token = issue_token(now - 600, now + 6 - CLOCK_TOLERANCE), issue_token(now - 3600, now + 3600)
tokens["publish"] = guest_token
guest = Broadcaster(address, "shop", "guest").attach()
guest.send_in_background(100)
time.sleep(3)
tokens["publish"] = seller_token
seller = Broadcaster(address, "shop", "seller").attach()
seller.send_in_background(100)
time.sleep(6)
log_step("guest:", guest.error, "| grant before the fault:", request_reopening())
if not IS_CONTROL and os.environ.get("TRIGGER") == "leader":
    leader = next(filter(None, (call_admin("/v1/status", replica_id=node_id) for node_id in ADMIN_ADDRESSES)))["leader"]
    kill_node(next(node_id for node_id in REPLICAS if leader in (node_id, REPLICAS[node_id])))
elif not IS_CONTROL:
    for node_id in ORIGINS:
        kill_node(node_id)
    time.sleep(5)
    for node_id in ORIGINS:
        start_node(node_id)
grant = poll_until(request_reopening, 6, 0.02)
wait_until_ready()
time.sleep(3)
if grant and not seller.error:
    tokens["publish"] = guest_token
    status = Broadcaster(address, "shop", "guest", grant=grant).try_attach()
    log_step(f"the guest got epoch {grant['epoch']}, and its attach got status {status}")
    poll_until(lambda: seller.error, 3)
elif seller.error:
    raise RuntimeError(f"the seller failed before the guest attached: {seller.error}")
report_verdict([f"an expired token ended the seller's broadcast: {seller.error}"] if seller.error else [], "the seller stays on air")
