#!/usr/bin/env python3
"""IN12: RTMP encoders send their last 12 s at once and stop, and each connects again at another relay. The resolution changes within
those 12 s. The directory pauses for 2.5 s when the relay, which paces the input, reaches that change.

The case passes if no stopped encoder supersedes its successor. CONTROL=1 leaves the pause out.
"""

import time

from ingest_harness import IS_CONTROL, REPLICAS, deploy_cluster, encode_media, pause_process, processes, report_verdict, start_thread
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, read_tags

first_tags = encode_resolution_change(8, 7)
second_tags = read_tags(encode_media("next.flv", 9, "-b:v", "90k", size="160x90"))
faults = []


def publish_twice(stream: str, delay: float) -> None:
    # The successor connects early, since a relay needs the directory for its first check of a token.
    first, second = RtmpClient().start_publishing(stream), RtmpClient("central-1").start_publishing(stream)
    first.send_tags(tag for tag in first_tags if tag.timestamp_ms < 3000)
    first.started_at -= 15
    first.send_tags(tag for tag in first_tags if tag.timestamp_ms >= 3000)
    first.stop_publishing()
    time.sleep(delay)
    second.started_at = time.monotonic()
    second.send_tags(second_tags)
    if error := second.get_error_status():
        faults.append(f"{stream}: {error[:70]}")


deploy_cluster()
threads = [start_thread(publish_twice, f"shop-{index}", 0.1 * index) for index in range(8)]
time.sleep(3.6)
if not IS_CONTROL:
    for node_id in REPLICAS:
        start_thread(pause_process, processes[node_id], 2.5)
for thread in threads:
    thread.join()
report_verdict(faults, "every successor stayed on air")
