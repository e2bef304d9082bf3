#!/usr/bin/env python3
"""AC2: a broadcaster with an expired token ends its show while the directory is down, and asks for a grant when it returns.

With TRIGGER=grants it disconnects instead, and asks for a grant every 15 s for 75 s, which is past the show's timeout.
With TRIGGER=halls both halls stop after the end, and start only once it has a grant.
CONTROL=1 leaves the outage, or the periodic requests, out. The case passes if the expired token stores no further epoch.
"""

import base64
import hmac
import http.client
import json
import os
import socket
import struct
import time

from storage_harness import (
    IS_CONTROL,
    REPLICAS,
    ROOT,
    Broadcaster,
    deploy_cluster,
    kill_node,
    poll_until,
    report_verdict,
    start_node,
    tokens,
)

CLOCK_TOLERANCE, END_RECORD = 60, 26


def issue_token(issued_at: int, expires_at: int) -> str:
    with open(f"{ROOT}/keys/backend/compact.key", "rb") as file:
        key = base64.b64decode(b"".join(file.read().splitlines()[1:-1]))
    header = struct.pack(">BIII", 2, issued_at, expires_at, 0)
    return base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")


def request_reopening() -> dict | None:
    connection = http.client.HTTPConnection(address, timeout=10)
    headers = {"Authorization": "Bearer " + token, "Vokalo-Previous-Grant": broadcaster.grant["grant"]}
    connection.request("POST", "/v1/streams/shop/ingest?pin=1", headers=headers)
    response = connection.getresponse()
    return json.loads(response.read()) if response.status == 200 else None


address, now = deploy_cluster()[0], int(time.time())
token = tokens["publish"] = issue_token(now - 600, now + 4 - CLOCK_TOLERANCE)
broadcaster = Broadcaster(address, "shop", "first").attach()
broadcaster.send_segments(7)
broadcaster.wait_for_acks()
stopped_halls = ["origin-a0", "origin-b0"] if os.environ.get("TRIGGER") == "halls" and not IS_CONTROL else []
if os.environ.get("TRIGGER") == "grants":
    broadcaster.connection.shutdown(socket.SHUT_RDWR)
    for _ in range(5):
        if not IS_CONTROL:
            request_reopening()
        time.sleep(15)
else:
    stopped_ids = [] if IS_CONTROL else list(REPLICAS)
    for node_id in stopped_ids:
        kill_node(node_id)
    broadcaster.send_record(END_RECORD)
    time.sleep(2 if stopped_halls else 15)
    for node_id in stopped_halls:
        kill_node(node_id)
    for node_id in stopped_ids:
        start_node(node_id)
faults = []
if grant := poll_until(request_reopening, 20 if stopped_halls else 8, 0.02):
    for node_id in stopped_halls:
        start_node(node_id)
    time.sleep(3)
    successor = Broadcaster(address, "shop", "second", grant=grant)
    if successor.try_attach() == 101:
        successor.send_segments(2)
        if poll_until(lambda: successor.acked, 3):
            faults.append(f"the expired token opened epoch {successor.epoch}, and its segments were acked")
report_verdict(faults, "the expired token opened no epoch")
