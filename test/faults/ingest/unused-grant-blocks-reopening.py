#!/usr/bin/env python3
"""DI5, OP13: a stream has a grant that was never attached, as after a hedged open or a queued takeover. Its encoder's token
expires, and the encoder changes its resolution while both halls restart. The show must continue.

CONTROL=1 leaves that grant out. The case passes if the encoder gets no error, and its last picture is stored.
"""

import base64
import hmac
import struct
import time

from ingest_harness import (
    IS_CONTROL,
    ROOT,
    deploy_cluster,
    export_segments,
    kill_node,
    nodes,
    parse_samples,
    read_file,
    report_verdict,
    send_request,
    start_node,
    start_thread,
)
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, is_picture

CLOCK_TOLERANCE = 60
ORIGIN_IDS = ("origin-a", "origin-b")

tags = encode_resolution_change(12, 45)
deploy_cluster()
key, now = base64.b64decode(b"".join(read_file(f"{ROOT}/keys/backend/compact.key").splitlines()[1:-1])), int(time.time())
header = struct.pack(">BIII", 2, now - 3600, now + 8 - CLOCK_TOLERANCE, 0)
token = base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")
client = RtmpClient().start_publishing("shop", token)
sender = start_thread(client.send_tags, tags)
time.sleep(4)
if not IS_CONTROL:
    grant_status, body = send_request(nodes["central-0"]["public"], "POST", "/v1/streams/shop/ingest?pin=1", token)
    if grant_status != 200:
        raise RuntimeError(f"the request for a grant got {grant_status}: {body}")
time.sleep(6)
for node_id in ORIGIN_IDS:
    kill_node(node_id)
time.sleep(8)
for node_id in ORIGIN_IDS:
    start_node(node_id)
sender.join()
status = client.get_error_status()
if not status:
    client.stop_publishing()
suffix, deadline, is_stored = list(filter(is_picture, tags))[-1].body[-12:], time.monotonic() + 10, False
while not status and not is_stored and time.monotonic() < deadline:
    time.sleep(0.5)
    is_stored = any(sample.data.endswith(suffix) for segment in export_segments("shop") for sample in parse_samples(segment.payload))
report_verdict([] if is_stored else [status or "the last picture is not stored"], "the show continued in the new resolution")
