#!/usr/bin/env python3
"""An encoder whose token has expired during its show changes its resolution while both halls are down for 8 s.

With TRIGGER=directory, the directory is paused for 36 s instead. CONTROL=1 gives the token another hour.
The case passes if the encoder gets no error, and its pictures up to the last 3 s are stored.
"""

import base64
import hmac
import os
import struct
import time

from ingest_harness import (
    IS_CONTROL,
    REPLICAS,
    ROOT,
    deploy_cluster,
    export_segments,
    kill_node,
    parse_samples,
    pause_process,
    processes,
    read_file,
    report_verdict,
    start_node,
    start_thread,
)
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, is_picture

CLOCK_TOLERANCE, HALL_IDS = 60, ("origin-a", "origin-b")

pauses_directory = os.environ.get("TRIGGER") == "directory"
tags = encode_resolution_change(12, 48 if pauses_directory else 18)
deploy_cluster()
key, now = base64.b64decode(b"".join(read_file(f"{ROOT}/keys/backend/compact.key").splitlines()[1:-1])), int(time.time())
header = struct.pack(">BIII", 2, now - 3600, now + (3600 if IS_CONTROL else 7 - CLOCK_TOLERANCE), 0)
token = base64.urlsafe_b64encode(header + hmac.digest(key, header + b"shop", "sha256")[:16]).decode().rstrip("=")
client = RtmpClient().start_publishing("shop", token)
sender = start_thread(client.send_tags, tags)
time.sleep(10.5 if pauses_directory else 8)
if pauses_directory:
    for node_id in REPLICAS:
        start_thread(pause_process, processes[node_id], 36)
else:
    for node_id in HALL_IDS:
        kill_node(node_id)
    time.sleep(8)
    for node_id in HALL_IDS:
        start_node(node_id)
sender.join()
time.sleep(3)
status = client.get_error_status()
stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
pictures = [tag for tag in tags if is_picture(tag) and tag.timestamp_ms < tags[-1].timestamp_ms - 3000]
missing_count = sum(tag.body[-12:] not in stored for tag in pictures)
summary = f"{missing_count} of {len(pictures)} pictures are not stored, and the encoder's error is {status}"
report_verdict([summary] if missing_count or status else [], summary)
