#!/usr/bin/env python3
"""An RTMP encoder that stays within its token's bitrate is not disconnected (IN12, IN8).

The token allows 660 kbit/s, and the encoder has `-maxrate 600k -bufsize 1200k`. It sends no picture for 2.7 s while audio continues,
and then a detailed scene. CONTROL=1 leaves the still picture out, and keeps the change of scene.
"""

import time

from ingest_harness import IS_CONTROL, deploy_cluster, encode_media, export_segments, parse_samples, report_verdict, run_binary
from rtmp_client import RtmpClient, Tag, is_picture, read_tags

TOKEN_BITRATE, STILL_START, STILL_END = 660_000, 2.9, 5.6


def compute_peak_lead(tags: list[Tag]) -> float:
    """Returns the seconds of data by which tags run ahead of TOKEN_BITRATE, at most."""
    lead, peak_lead, previous_ms = 0.0, 0.0, 0
    for tag in tags:
        lead = max(lead - (tag.timestamp_ms - previous_ms) / 1000, 0) + 8 * len(tag.body) / TOKEN_BITRATE
        peak_lead, previous_ms = max(peak_lead, lead), tag.timestamp_ms
    return peak_lead


selection = "" if IS_CONTROL else f",select='not(between(t,{STILL_START},{STILL_END}))'"
options = "-vsync vfr -max_interleave_delta 0 -preset veryfast -tune zerolatency -g 60 -sc_threshold 0 -crf 20 -maxrate 600k -bufsize 1200k"
video_filter = f"{selection},noise=alls=60:allf=t:enable='gte(t,{STILL_END})'"
tags = read_tags(encode_media("input.flv", 10, *options.split(), "-b:a", "32k", video_filter=video_filter))
if (peak_lead := compute_peak_lead(tags)) > 1.9:
    raise RuntimeError(f"the input itself runs {peak_lead:.2f} s ahead of {TOKEN_BITRATE} bit/s, expected at most 1.9 s")
deploy_cluster()
client = RtmpClient().start_publishing("shop", run_binary("token", "publish", "shop", "--bitrate", TOKEN_BITRATE).stdout.decode().strip())
client.send_tags(tags)
client.stop_publishing()
time.sleep(2)
stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
summary = f"the input runs at most {peak_lead:.2f} s ahead of its token's bitrate"
faults = [f"{summary}, and gets {error}"] if (error := client.get_error_status()) else []
if list(filter(is_picture, tags))[-1].body[-12:] not in stored:
    faults.append("its last picture is not stored")
report_verdict(faults, summary)
