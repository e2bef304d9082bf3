#!/usr/bin/env python3
"""IN3: an RTMP encoder sends its last 7 s at once and stops. Another takes over before the relay has read all of that.

CONTROL=1 waits 5 s before the takeover. The case passes if every picture of the first encoder is stored.
"""

import time

from ingest_harness import IS_CONTROL, deploy_cluster, encode_media, export_segments, parse_samples, read_log, report_verdict, wait_until
from rtmp_client import RtmpClient, is_picture, read_tags

first_tags = read_tags(encode_media("first.flv", 9.5, "-b:v", "100k", size="160x90"))
second_tags = read_tags(encode_media("second.flv", 4, "-b:v", "90k", size="160x90"))
deploy_cluster()
first = RtmpClient().start_publishing("shop")
first.send_tags(tag for tag in first_tags if tag.timestamp_ms < 2500)
wait_until(lambda: "broadcast opened" in read_log("central-0"), "admission of the first encoder")
first.started_at -= 10
first.send_tags(tag for tag in first_tags if tag.timestamp_ms >= 2500)
first.stop_publishing()
time.sleep(5 if IS_CONTROL else 0)
second = RtmpClient("central-1").start_publishing("shop")
second.send_tags(second_tags)
time.sleep(3)
stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
is_missing = [tag.body[-12:] not in stored for tag in first_tags if is_picture(tag)]
summary = f"{sum(is_missing)} of {len(is_missing)} pictures are not stored"
report_verdict([summary] if any(is_missing) else [], summary)
