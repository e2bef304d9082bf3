#!/usr/bin/env python3
"""B2, HL1: a native publisher takes over and ignores `first_number`. With TRIGGER=pause, it instead pauses for 9 s without stating
that in its payloads. At a player that takes its next variant after an error, the playlist's last number must not fall.

CONTROL=1 takes over with `first_number`.
"""

import os
import re
import time

from access_harness import IS_CONTROL, deploy_cluster, report_verdict, send_request
from fmp4_harness import NumberedPublisher

FIRST_NUMBER, PAUSE_SECONDS = 1000, 9

gateway_address, edge_address, _ = deploy_cluster(("central-0", "edge-0", "edge-1"))
publisher = NumberedPublisher(gateway_address, "shop")
publisher.start_numbering(FIRST_NUMBER)
time.sleep(4)
variants = re.findall(r"(?m)^http://([^/]+)(.*)$", send_request(edge_address, "GET", "/v1/streams/shop/index.m3u8?pin=1")[1].decode())
last_numbers = []


def poll_playlist(seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        status, body = send_request(variants[0][0], "GET", variants[0][1])
        if status == 200:
            last_numbers.append(int(re.search(rb"MEDIA-SEQUENCE:(\d+)", body)[1]) + body.count(b"#EXTINF") - 1)
        else:
            variants.append(variants.pop(0))
        time.sleep(0.3)


poll_playlist(3)
if os.environ.get("TRIGGER") == "pause" and not IS_CONTROL:
    publisher.pause_seconds = PAUSE_SECONDS
else:
    successor = NumberedPublisher(gateway_address, "shop")
    successor.start_numbering(successor.session["first_number"] if IS_CONTROL else FIRST_NUMBER)
poll_playlist(PAUSE_SECONDS + 9)
falls = [f"the last number fell from {before} to {after}" for before, after in zip(last_numbers, last_numbers[1:]) if after < before]
report_verdict(falls, f"the last number rose from {last_numbers[0]} to {last_numbers[-1]}")
