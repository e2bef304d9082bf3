#!/usr/bin/env python3
"""IN3: an RTMP encoder sends its last 7 s at once and stops, and another takes over. The bitrate rises within those 7 s.

TRIGGER=resolution changes the resolution instead. CONTROL=1 waits 8 s before the takeover.
The case passes if every picture of the first encoder is stored, as docs/reference/encoders.md states for an input that has ended.
"""

import os
import time

from ingest_harness import (
    IS_CONTROL,
    deploy_cluster,
    encode_media,
    export_segments,
    parse_samples,
    read_log,
    report_verdict,
    tokens,
    wait_until,
)
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, is_picture, read_tags

if os.environ.get("TRIGGER") == "resolution":
    first_tags = encode_resolution_change(8, 2)
else:
    noise = ",noise=alls=30:allf=t:enable='gte(t,6.5)'"
    first_tags = read_tags(encode_media("first.flv", 9.5, "-crf", "26", size="160x90", video_filter=noise))
second_tags = read_tags(encode_media("next.flv", 4, "-b:v", "90k", size="160x90"))
deploy_cluster()
first = RtmpClient().start_publishing("shop", tokens["publish"] + "&bitrate=400k")
first.send_tags(tag for tag in first_tags if tag.timestamp_ms < 2500)
wait_until(lambda: "broadcast opened" in read_log("central-0"), "admission of the first encoder")
first.started_at -= 10
first.send_tags(tag for tag in first_tags if tag.timestamp_ms >= 2500)
first.stop_publishing()
time.sleep(8 if IS_CONTROL else 0)
RtmpClient("central-1").start_publishing("shop").send_tags(second_tags)
time.sleep(3)
stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
is_missing = [tag.body[-12:] not in stored for tag in first_tags if is_picture(tag)]
summary = f"{sum(is_missing)} of {len(is_missing)} pictures are not stored"
report_verdict([summary] if any(is_missing) else [], summary)
