#!/usr/bin/env python3
"""A screen share far below its token's bitrate has a still picture every 2 s. No node fails (promise 3, IN12).

CONTROL=1 sends every picture. The case passes if a viewer gets every stored segment, within the token's bitrate.
"""

import time

from ingest_harness import IS_CONTROL, deploy_cluster, export_segments, report_verdict, start_thread
from rtmp_client import RtmpClient
from slides_case import compute_bitrate, encode_slide, issue_capped_token, start_viewer

DURATION, BURST_SECONDS = 36, 2

tags = encode_slide(DURATION, not IS_CONTROL)
deploy_cluster()
token, bitrate = issue_capped_token(tags, 1.25)
client = RtmpClient().start_publishing("shop", token)
sender = start_thread(client.send_tags, tags)
time.sleep(3)
sizes = start_viewer()
sender.join()
client.stop_publishing()
time.sleep(2)
if status := client.get_error_status():
    report_verdict([status], "")
stored = [(segment.epoch, segment.index) for segment in export_segments("shop")]
missed_count, received_bitrate = sum(key > min(sizes) and key not in sizes for key in stored), 8 * sum(sizes.values()) // DURATION
summary = (
    f"the encoder sent {compute_bitrate(tags)} bit/s and the token permits {bitrate}; the viewer got {received_bitrate} bit/s, "
    f"and missed {missed_count} of {len(stored)} segments in {stored[-1][0]} epochs"
)
report_verdict([summary] if missed_count or received_bitrate > 1.02 * bitrate * (1 + BURST_SECONDS / DURATION) else [], summary)
