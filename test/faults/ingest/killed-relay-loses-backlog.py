#!/usr/bin/env python3
"""An RTMP encoder sends its last 3 s while both halls are down, and its relay is killed and restarted before they return.

With TRIGGER=disk the relay also loses its data directory. CONTROL=1 leaves the relay running. The case passes if the last picture is stored.
"""

import os
import shutil
import time

from ingest_harness import (
    IS_CONTROL,
    ROOT,
    deploy_cluster,
    encode_media,
    export_segments,
    kill_node,
    nodes,
    parse_samples,
    report_verdict,
    send_request,
    start_node,
    wait_until,
)
from rtmp_client import RtmpClient, is_picture, read_tags

tags = read_tags(encode_media("input.flv", 7))
deploy_cluster(relay_settings=", stop_window: 1s")
client = RtmpClient().start_publishing("shop")
client.send_tags(tag for tag in tags if tag.timestamp_ms < 4000)
node_ids = ["origin-a", "origin-b"]
for node_id in node_ids:
    kill_node(node_id)
client.send_tags(tag for tag in tags if tag.timestamp_ms >= 4000)
client.stop_publishing()
time.sleep(0.5)
if not IS_CONTROL:
    kill_node("central-0")
    if os.environ.get("TRIGGER") == "disk":
        shutil.rmtree(f"{ROOT}/central-0")
    node_ids.append("central-0")
for node_id in node_ids:
    start_node(node_id)
for node_id in node_ids:
    wait_until(lambda: send_request(nodes[node_id]["monitor"], "GET", "/readyz")[0] == 200, f"readiness of {node_id}")
suffix, deadline, is_stored = list(filter(is_picture, tags))[-1].body[-12:], time.monotonic() + 10, False
while not is_stored and time.monotonic() < deadline:
    time.sleep(0.5)
    is_stored = any(sample.data.endswith(suffix) for segment in export_segments("shop") for sample in parse_samples(segment.payload))
report_verdict([] if is_stored else ["the last picture is not stored"], "the last picture is stored")
