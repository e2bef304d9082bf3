#!/usr/bin/env python3
"""AD14, AC2: a wrong clock has no effect once it is repaired, and a token's expiry does not end a running broadcast's later epochs.

The cluster's first relay starts with a clock that is an hour fast. That is repaired, a second relay is added, and the first is removed.
A broadcaster whose token has expired during its show then opens its next epoch, as for a change of resolution. CONTROL=1 has no wrong clock.
"""

import base64
import hmac
import http.client
import json
import signal
import struct
import time

import clock_offset
import storage_harness as harness
from storage_harness import Broadcaster

CLOCK_TOLERANCE = 60


def issue_token(issued_at: int, expires_at: int) -> str:
    with open(f"{harness.ROOT}/keys/backend/compact.key", "rb") as file:
        key = base64.b64decode(b"".join(file.read().splitlines()[1:-1]))
    header = struct.pack(">BIII", 2, issued_at, expires_at, 0)
    return base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")


def request_reopening() -> dict | None:
    connection = http.client.HTTPConnection(address, timeout=10)
    headers = {"Authorization": "Bearer " + harness.tokens["publish"], "Vokalo-Previous-Grant": broadcaster.grant["grant"]}
    connection.request("POST", "/v1/streams/shop/ingest?pin=1", headers=headers)
    response = connection.getresponse()
    return json.loads(response.read()) if response.status == 200 else None


harness.deploy_cluster(("central-0",), command_prefixes={"central-0": clock_offset.get_prefix(0 if harness.IS_CONTROL else 3600)})
time.sleep(3)
clock_offset.set_offset(harness.processes["central-0"].pid, 0)
address = harness.define_relay("central-1", 500)["public"]
harness.start_node("central-1")
harness.wait_until_ready()
time.sleep(3)
harness.kill_node("central-0", signal.SIGTERM)
now = int(time.time())
harness.tokens["publish"] = issue_token(now - 600, now + 6 - CLOCK_TOLERANCE)
broadcaster = Broadcaster(address, "shop", "first").attach()
broadcaster.send_in_background(30)
time.sleep(9)
successor = Broadcaster(address, "shop", "second", grant=harness.wait_until(request_reopening, "grant of the reopening"))
status = harness.wait_until(lambda: (s := successor.try_attach()) != 503 and s, "answer to the attach")
print("problems:", [problem["kind"] for problem in harness.call_admin("/v1/status").get("problems") or []])
harness.report_verdict([] if status == 101 else [f"the next epoch got {status}: {successor.refusal}"], "the next epoch was attached")
