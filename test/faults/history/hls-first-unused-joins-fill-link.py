#!/usr/bin/env python3
"""HL9: sessions that have fetched nothing hold at most 15% of a link, so they queue no newcomer.

Two relays have capacity for 85 viewers.
Trigger: one client requests index.m3u8 150 times, for the first time, and fetches nothing else. CONTROL=1 requests it 10 times.
With SOURCES=many each request has another source address."""

import contextlib
import http.client
import os
import time

from audience import request_stream
from harness import IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background, send_request

relays = deploy_cluster(relay_mbps=100)
send_in_background(Seller(relays[0], "sale", "sale", (("source", 1_000_000),)), 60)
time.sleep(4)
for index in range(10 if IS_CONTROL else 150):
    if os.environ.get("SOURCES") == "many":
        connection = http.client.HTTPConnection(relays[index % 2], timeout=6, source_address=(f"127.1.{index}.1", 0))
        with contextlib.closing(connection):
            connection.request("GET", "/v1/streams/sale/index.m3u8")
            connection.getresponse().read()
    else:
        send_request(relays[index % 2], "GET", "/v1/streams/sale/index.m3u8")
status = request_stream(relays[0], "sale", {}).status
summary = f"a newcomer in a cluster without viewers got status {status}"
report_verdict([] if status == 200 else [summary], summary)
