#!/usr/bin/env python3
"""A slideshow over RTMP stays within its token's bitrate. The directory has been paused for 6 s when its still pictures begin.

A slide changes every 3.5 s, and its keyframe takes KEYFRAME_SECONDS (default 1.5) of the 2 s burst. CONTROL=1 sends every picture.
The case passes if the encoder gets no error, and a viewer never waits over 4 s for a segment (promise 3, DI2).
"""

import http.client
import os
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
from slides_case import compute_bitrate, issue_capped_token

SEGMENT_RECORD, MAX_INTERVAL, DURATION = 2, 4, 28
arrival_times = []


def read_segments(response: http.client.HTTPResponse) -> None:
    while header := response.read(5):
        response.read(int.from_bytes(header[1:], "big"))
        if header[0] == SEGMENT_RECORD:
            arrival_times.append(time.monotonic())


video_filter = ",fps=30/105,noise=alls=40:allf=t,fps=30" + ("" if IS_CONTROL else ",select='lt(t,10)+lt(mod(n,105),10)'")
options = [
    "-vsync",
    "vfr",
    "-preset",
    "superfast",
    "-bf",
    "0",
    "-g",
    "105",
    "-sc_threshold",
    "0",
    "-qp",
    "28",
    "-max_interleave_delta",
    "0",
]
tags = read_tags(encode_media("input.flv", DURATION, *options, size="640x360", video_filter=video_filter))
deploy_cluster()
token, bitrate = issue_capped_token(tags, float(os.environ.get("KEYFRAME_SECONDS", "1.5")))
client = RtmpClient().start_publishing("shop", token)
sender = start_thread(client.send_tags, tags)
time.sleep(2)
start_thread(read_segments, join_stream("shop"))
time.sleep(2)
for node_id in REPLICAS:
    start_thread(pause_process, processes[node_id], DURATION)
sender.join()
times = [*arrival_times, time.monotonic()]
interval, started_at = max((later - earlier, earlier - client.started_at) for earlier, later in zip(times, times[1:]))
summary = (
    f"the input has {compute_bitrate(tags)} bit/s and the token permits {bitrate}; "
    f"the viewer waited {interval:.1f} s for a segment, from second {started_at:.0f}; the encoder's error is {client.get_error_status()}"
)
report_verdict([summary] if interval > MAX_INTERVAL or client.get_error_status() else [], summary)
