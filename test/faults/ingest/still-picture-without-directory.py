#!/usr/bin/env python3
"""Over RTMP, one picture lasts 3 s while the directory is paused. The encoder keeps its bitrate and its codec parameters.

CONTROL=1 leaves the pause out. The case passes if a viewer never waits over 4 s for a segment (promise 3).
"""

import http.client
import time

from ingest_harness import (
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    encode_media,
    join_stream,
    pause_process,
    processes,
    report_verdict,
    start_thread,
)
from rtmp_client import RtmpClient, read_tags

SEGMENT_RECORD, MAX_INTERVAL = 2, 4
arrival_times = []


def read_segments(response: http.client.HTTPResponse) -> None:
    while header := response.read(5):
        response.read(int.from_bytes(header[1:], "big"))
        if header[0] == SEGMENT_RECORD:
            arrival_times.append(time.monotonic())


options = ["-vsync", "vfr", "-preset", "veryfast", "-bf", "0", "-sc_threshold", "0", "-max_interleave_delta", "0", "-g", "120"]
tags = read_tags(encode_media("input.flv", 20, *options, video_filter=",select='not(between(t,7.7,10.7))'"))
deploy_cluster()
sender = start_thread(RtmpClient().start_publishing("shop").send_tags, tags)
time.sleep(3)
start_thread(read_segments, join_stream("shop"))
time.sleep(2)
if not IS_CONTROL:
    for node_id in REPLICAS:
        start_thread(pause_process, processes[node_id], 14)
sender.join()
times = [*arrival_times, time.monotonic()]
interval = max(later - earlier for earlier, later in zip(times, times[1:]))
summary = f"the viewer waited up to {interval:.1f} s for a segment"
report_verdict([summary] if interval > MAX_INTERVAL else [], summary)
