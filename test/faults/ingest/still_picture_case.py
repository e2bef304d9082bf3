"""Publishes 12 s with a still picture over RTMP, and judges whether every picture is stored."""

import time

from ingest_harness import (
    REPLICAS,
    deploy_cluster,
    encode_media,
    export_segments,
    parse_samples,
    pause_process,
    processes,
    read_log,
    report_verdict,
    run_binary,
    start_thread,
    wait_until,
)
from rtmp_client import RtmpClient, is_picture, read_tags
from slides_case import compute_bitrate


def judge_still_picture(
    start: float, end: float, keyframe_interval: int, pauses_directory: bool = False, caps_bitrate: bool = False, reference_count: int = 1
) -> None:
    options = ["-vsync", "vfr", "-preset", "veryfast", "-bf", "0", "-sc_threshold", "0", "-max_interleave_delta", "0"]
    options += ["-refs", str(reference_count)]
    video_filter = f",select='not(between(t,{start},{end}))'"
    tags = read_tags(encode_media("input.flv", 12, *options, "-g", str(keyframe_interval), video_filter=video_filter))
    deploy_cluster()
    token_options = ["--bitrate", compute_bitrate(tags) * 5 // 4] if caps_bitrate else []
    client = RtmpClient().start_publishing("shop", run_binary("token", "publish", "shop", *token_options).stdout.decode().strip())
    # An RTMP broadcast starts at its admission: the relay keeps only 2 s until then.
    client.send_tags(tag for tag in tags if tag.timestamp_ms < 1700)
    wait_until(lambda: "broadcaster connected" in read_log("central-0"), "admission of the broadcast")
    client.send_tags(tag for tag in tags if 1700 <= tag.timestamp_ms < 5000)
    for node_id in REPLICAS if pauses_directory else ():
        start_thread(pause_process, processes[node_id], 9)
    client.send_tags(tag for tag in tags if tag.timestamp_ms >= 5000)
    client.stop_publishing()
    time.sleep(3)
    stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
    is_missing = [tag.body[-12:] not in stored for tag in tags if is_picture(tag)]
    summary = f"{sum(is_missing)} of {len(is_missing)} pictures are not stored"
    report_verdict([summary] if any(is_missing) else [], summary)
