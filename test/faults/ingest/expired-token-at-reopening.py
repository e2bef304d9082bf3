#!/usr/bin/env python3
"""An encoder's publish token expires during its show, and the encoder then changes its resolution. The show must continue.

CONTROL=1 gives the token another hour. The case passes if the encoder gets no error, and its last picture is stored.
"""

import base64
import hmac
import struct
import time

from ingest_harness import IS_CONTROL, ROOT, deploy_cluster, export_segments, parse_samples, read_file, report_verdict
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, is_picture

CLOCK_TOLERANCE = 60

tags = encode_resolution_change(12, 4)
deploy_cluster()
key, now = base64.b64decode(b"".join(read_file(f"{ROOT}/keys/backend/compact.key").splitlines()[1:-1])), int(time.time())
header = struct.pack(">BIII", 2, now - 3600, now + (3600 if IS_CONTROL else 11 - CLOCK_TOLERANCE), 0)
token = base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")
client = RtmpClient().start_publishing("shop", token)
client.send_tags(tags)
status = client.get_error_status()
if not status:
    client.stop_publishing()
suffix, deadline, is_stored = list(filter(is_picture, tags))[-1].body[-12:], time.monotonic() + 8, False
while not status and not is_stored and time.monotonic() < deadline:
    time.sleep(0.5)
    is_stored = any(sample.data.endswith(suffix) for segment in export_segments("shop") for sample in parse_samples(segment.payload))
report_verdict([] if is_stored else [status or "the last picture is not stored"], "the show continued in the new resolution")
