#!/usr/bin/env python3
"""A broadcast whose end the admin API has confirmed must stop (DI5, OP10, OP13).

Trigger: with no fault, an operator's script ends 2,000 streams at once. The first 4 are on air, and the others have only had a grant.
It is a race with the nodes' heartbeats, so it is repeated. With CONTROL=1 the script ends 1,000 streams.
TRIGGER=revoke also revokes their tokens, and TRIGGER=delete deletes their recordings."""

import concurrent.futures
import http.client
import json
import os
import random
import resource
import time

import operator_harness as h

LIVE_STREAMS, ROUND_COUNT = [f"shop-{index}" for index in range(4)], 25
REQUESTS = {"end": ("POST", "end"), "revoke": ("POST", "end?revoke=true"), "delete": ("DELETE", "recordings")}
METHOD, RESOURCE = REQUESTS[os.environ.get("TRIGGER", "end")]
IDLE_COUNT = (1000 if h.IS_CONTROL else 2000) - len(LIVE_STREAMS)
IDLE_STREAMS = [f"idle-{index}" for index in range(2 * IDLE_COUNT)]


def request_grant(stream: str) -> None:
    path = f"/v1/streams/{stream}/ingest?pin=1"
    h.wait_until(lambda: h.send_request(h.nodes["central-1"]["public"], "POST", path, publish_token)[0] == 200, "grant")


def end_streams(streams: list[str]) -> list[int]:
    """Sends every request before it reads any answer, and returns their statuses."""
    address = h.ADMIN_ADDRESSES[list(h.REPLICAS).index(h.get_status()["leader"])]
    connections = [http.client.HTTPConnection(address, timeout=20) for _ in streams]
    for connection in connections:
        connection.connect()
    time.sleep(random.uniform(0, 0.5))
    for stream, connection in zip(streams, connections):
        connection.request(METHOD, f"/v1/streams/{stream}/{RESOURCE}", headers={"Authorization": "Bearer " + admin_token})
    statuses = [connection.getresponse().status for connection in connections]
    for connection in connections:
        connection.close()
    return statuses


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
h.deploy_cluster()
admin_token, publish_token = h.get_output("token", "admin"), h.get_output("token", "publish", "*")
with concurrent.futures.ThreadPoolExecutor(50) as pool:
    list(pool.map(request_grant, IDLE_STREAMS))
faults = []
for round_index in range(ROUND_COUNT):
    publishers = [h.start_publisher(stream, "--kbps", "30,40,50") for stream in LIVE_STREAMS]
    h.wait_until(lambda: all(map(h.list_acks, publishers)), "acks")
    statuses = end_streams(LIVE_STREAMS + IDLE_STREAMS[round_index % 2 :: 2])
    h.log(f"round {round_index}: {statuses.count(200)} of {len(statuses)} ends were confirmed")
    time.sleep(1)
    running = [publisher for publisher, status in zip(publishers, statuses) if status == 200 and publisher.process.poll() is None]
    time.sleep(10 if running else 0)
    for publisher in running:
        if publisher.process.poll() is None:
            state = json.loads(h.get_output("stream", "show", publisher.stream, "--json"))["state"]
            faults.append(
                f"{publisher.stream} is {state} 10 s after its confirmed end, and its publisher prints {publisher.lines[-1][1]!r}"
            )
    for publisher in publishers:
        publisher.process.kill()
    if faults:
        break
h.report_verdict(faults, "every broadcast stopped")
