#!/usr/bin/env python3
"""ST13, ST14: an RTMP encoder changes its sample rate between two keyframes, as a phone does with another microphone.
The files of `vokalo replay` must have every stored picture. CONTROL=1 keeps the sample rate.
"""

import glob
import time

from ingest_harness import (
    IS_CONTROL,
    ROOT,
    deploy_cluster,
    encode_media,
    export_segments,
    get_relay_urls,
    parse_samples,
    read_file,
    report_verdict,
    run_binary,
    tokens,
)
from rtmp_client import AUDIO, RtmpClient, read_tags

CHANGE_MS = 3000

options = ("-g", "240", "-sc_threshold", "0")
first = read_tags(encode_media("first.flv", 10, *options, video_filter=",noise=alls=5:allf=t"))
second = read_tags(encode_media("second.flv", 7, "-vn", "-ar", "48000" if IS_CONTROL else "44100"))
tags = [tag for tag in first if tag.kind != AUDIO or tag.timestamp_ms < CHANGE_MS]
tags += [tag._replace(timestamp_ms=tag.timestamp_ms + CHANGE_MS + 20) for tag in second if tag.kind == AUDIO]
deploy_cluster()
client = RtmpClient().start_publishing("shop")
client.send_tags(sorted(tags, key=lambda tag: tag.timestamp_ms))
client.stop_publishing()
time.sleep(4)
stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload) if sample.kind == "video"}
if len(stored) < 290:
    raise RuntimeError(f"only {len(stored)} of 300 pictures are stored")
run_binary("replay", "shop", "--relay", get_relay_urls(), "--token", tokens["replay"], "-o", "shop.mp4")
paths = glob.glob(f"{ROOT}/shop*.mp4")
missing = stored - {sample.data[-12:] for path in paths for sample in parse_samples(read_file(path))}
summary = f"the {len(paths)} files lack {len(missing)} of {len(stored)} stored pictures"
report_verdict([summary] if missing else [], summary)
