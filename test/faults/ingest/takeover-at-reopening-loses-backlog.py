#!/usr/bin/env python3
"""IN3: RTMP encoders send their last 7 s at once and stop. The resolution changes within those 7 s, and another encoder
takes over about when the relay, which paces the input, reaches that change. The streams differ in the time of the takeover.

CONTROL=1 waits 8 s before each takeover. The case passes if every picture of every first encoder is stored.
"""

import time

from ingest_harness import IS_CONTROL, deploy_cluster, encode_media, export_segments, parse_samples, report_verdict, start_thread
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, is_picture, read_tags

first_tags = encode_resolution_change(8, 2)
second_tags = read_tags(encode_media("next.flv", 4, "-b:v", "90k", size="160x90"))
TAKEOVER_DELAYS = {f"shop-{index}": 0.2 * index for index in range(16)}


def publish_twice(stream: str) -> None:
    first = RtmpClient().start_publishing(stream)
    first.send_tags(tag for tag in first_tags if tag.timestamp_ms < 3000)
    first.started_at -= 10
    first.send_tags(tag for tag in first_tags if tag.timestamp_ms >= 3000)
    first.stop_publishing()
    time.sleep(8 if IS_CONTROL else TAKEOVER_DELAYS[stream])
    RtmpClient("central-1").start_publishing(stream).send_tags(second_tags)


deploy_cluster()
for thread in [start_thread(publish_twice, stream) for stream in TAKEOVER_DELAYS]:
    thread.join()
time.sleep(3)
faults = []
for stream, delay in TAKEOVER_DELAYS.items():
    stored = {sample.data[-12:] for segment in export_segments(stream) for sample in parse_samples(segment.payload)}
    if missing_count := sum(tag.body[-12:] not in stored for tag in first_tags if is_picture(tag)):
        faults.append(f"{stream}, next encoder after {delay:.1f} s: {missing_count} pictures are not stored")
report_verdict(faults, "every picture is stored")
