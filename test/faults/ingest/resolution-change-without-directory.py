#!/usr/bin/env python3
"""DI2: an encoder changes its resolution after 6 s, while the directory is paused from 5 s on. The stream pauses.

CONTROL=1 leaves the pause out. The case passes if the viewer gets a segment of the new epoch within 9 s.
"""

import re
import time

from ingest_harness import (
    BINARY,
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    get_relay_urls,
    pause_process,
    processes,
    read_log,
    report_verdict,
    start_client,
    start_thread,
    wait_until,
)
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient

tags = encode_resolution_change(6, 12)
deploy_cluster()
client = RtmpClient().start_publishing("shop")
start_client("viewer", [BINARY, "watch", "shop", "--relay", get_relay_urls()])
client.send_tags(tag for tag in tags if tag.timestamp_ms < 5000)
start_thread(client.send_tags, [tag for tag in tags if tag.timestamp_ms >= 5000])
for node_id in () if IS_CONTROL else REPLICAS:
    start_thread(pause_process, processes[node_id], 60)
wait_until(lambda: "segment" in read_log("viewer"), "first segment")
time.sleep(9)
epochs = set(re.findall(r"^segment (\d+)\.", read_log("viewer"), re.M))
report_verdict([] if len(epochs) > 1 else ["the viewer got no segment in the new resolution"], "the viewer got the new resolution")
