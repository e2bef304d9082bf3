#!/usr/bin/env python3
"""Over RTMP, one picture lasts 3 s while audio continues. The pictures after it, up to the next keyframe, are discarded.

CONTROL=1 makes that picture last 0.5 s. The case passes if every picture is stored.
"""

import time

from ingest_harness import IS_CONTROL, deploy_cluster, encode_media, export_segments, parse_samples, report_verdict
from rtmp_client import RtmpClient, is_picture, read_tags

options = ["-vsync", "vfr", "-g", "75", "-preset", "veryfast", "-bf", "0", "-sc_threshold", "0", "-max_interleave_delta", "0"]
tags = read_tags(encode_media("input.flv", 12, *options, video_filter=f",select='not(between(t,3,{3.5 if IS_CONTROL else 6}))'"))
deploy_cluster()
client = RtmpClient().start_publishing("shop")
client.send_tags(tags)
client.stop_publishing()
time.sleep(3)
stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
is_missing = [tag.body[-12:] not in stored for tag in tags if is_picture(tag)]
summary = f"{sum(is_missing)} of {len(is_missing)} pictures are not stored"
report_verdict([summary] if any(is_missing) else [], summary)
