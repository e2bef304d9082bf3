#!/usr/bin/env python3
"""B4, AD1: an encoder that keeps its declared bitrate degrades no admitted viewer.

An RTMP encoder with `-maxrate 400k -bufsize 800k` declares 480k, and the cluster is full of its viewers. It sends no picture for 2.7 s
while audio continues, and then a detailed scene. CONTROL=1 leaves the still picture out, and keeps the change of scene.
"""

import re
import subprocess
import time

from audience_harness import Audience
from fault_harness import read_log
from hls_harness import IS_CONTROL, Cluster, run_case

STILL_START, STILL_END, INPUT_SECONDS = 23.4, 26.1, 38


def encode_input(cluster: Cluster) -> str:
    path = f"{cluster.directory}/input.flv"
    selection = "" if IS_CONTROL else f",select='not(between(t,{STILL_START},{STILL_END}))'"
    picture = f"testsrc2=s=320x180:r=30{selection},noise=alls=25:allf=t:enable='gte(t,{STILL_END})'"
    options = (
        f"-t {INPUT_SECONDS} -vsync vfr -max_interleave_delta 0 -c:v libx264 -preset veryfast -tune zerolatency -threads 1 -pix_fmt yuv420p "
        "-g 60 -sc_threshold 0 -crf 23 -maxrate 400k -bufsize 800k -c:a aac -aac_coder fast -b:a 64k"
    )
    inputs = ["-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", "anoisesrc=r=48000:a=0.1"]
    subprocess.run(["ffmpeg", "-v", "error", *inputs, *options.split(), path], stdin=subprocess.DEVNULL, check=True)
    return path


def check_audience(cluster: Cluster) -> tuple[bool, str]:
    url = f"rtmp://{cluster.nodes['central-1']['rtmp']}/live/shop?token={cluster.create_token('publish', 'shop')}&bitrate=480k"
    command = ["ffmpeg", "-v", "error", "-re", "-i", encode_input(cluster), "-c", "copy", "-max_interleave_delta", 200000, "-f", "flv", url]
    cluster.start_process(command, "encoder")
    started_at, audience = time.monotonic(), Audience(cluster)
    time.sleep(2)
    audience.fill_cluster("shop")
    audience.start_measurement()
    if time.monotonic() - started_at > STILL_START:
        raise RuntimeError(f"the cluster was not full within {STILL_START} s")
    time.sleep(started_at + INPUT_SECONDS - 2 - time.monotonic())
    bitrates = re.findall(r"stream=shop epoch=\d+ kind=open declared_bitrate=(\d+)", read_log(cluster, "central-1"))
    degraded = audience.count_degraded("shop")
    if interrupted_count := sum("broadcaster is reconnecting" in read_log(cluster, name) for name in audience.viewers):
        degraded["without_video"] = interrupted_count
    return not degraded, f"declared bitrates {bitrates}; of {audience.count_viewers('shop')} admitted viewers, degraded: {degraded}"


run_case(check_audience, relays=(("central-1", 6), ("central-2", 6), ("edge-1", 6), ("edge-2", 6)))
