#!/usr/bin/env python3
"""An encoder's publish token expires during its show, and the encoder then changes its resolution. That ends the show.

CONTROL=1 gives the token another hour. The case passes if the encoder gets no error.
"""

import base64
import hmac
import struct
import time

from ingest_harness import IS_CONTROL, ROOT, deploy_cluster, read_file, report_verdict
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient

CLOCK_TOLERANCE = 60

tags = encode_resolution_change(12, 4)
deploy_cluster()
key, now = base64.b64decode(b"".join(read_file(f"{ROOT}/keys/backend/compact.key").splitlines()[1:-1])), int(time.time())
header = struct.pack(">BIII", 2, now - 3600, now + (3600 if IS_CONTROL else 11 - CLOCK_TOLERANCE), 0)
token = base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")
client = RtmpClient().start_publishing("shop", token)
client.send_tags(tags)
status = client.get_error_status()
report_verdict([status] if status else [], "the show continued in the new resolution")
