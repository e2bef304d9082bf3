#!/usr/bin/env python3
"""ST14, IN8: while the directory is paused, an RTMP encoder changes its resolution, stops, and reconnects at another relay with its first resolution.

A player that has shown the changed resolution seeks back in the saved file, and must decode the pictures that were sent.
CONTROL=1 leaves the pause out.
"""

import subprocess
import time

from ingest_harness import (
    IS_CONTROL,
    REPLICAS,
    ROOT,
    deploy_cluster,
    encode_media,
    get_relay_urls,
    parse_samples,
    pause_process,
    processes,
    read_file,
    report_verdict,
    run_binary,
    start_thread,
    tokens,
)
from reopen_case import publish_tags
from resolution_case import encode_resolution_change
from rtmp_client import get_parameter_sets, is_picture, read_tags, split_nal_units


def hash_pictures(units: list[bytes]) -> list[str]:
    command = ["ffmpeg", "-v", "quiet", "-f", "h264", "-i", "-", "-autoscale", "0", "-f", "framemd5", "-"]
    output = subprocess.run(command, input=b"".join(b"\0\0\0\1" + unit for unit in units), capture_output=True).stdout.decode()
    return [line.split()[-1] for line in output.splitlines() if not line.startswith("#")]


first, second = encode_resolution_change(5, 4), read_tags(encode_media("next.flv", 12, "-b:v", "150k"))
deploy_cluster()
publish_tags([], "central-1")  # a relay needs the directory for its first check of a token
connection = start_thread(publish_tags, first, "central-0")
time.sleep(3)
for node_id in () if IS_CONTROL else REPLICAS:
    start_thread(pause_process, processes[node_id], 10)
connection.join()
publish_tags(second, "central-1")
time.sleep(4)
run_binary("replay", "shop", "--relay", get_relay_urls(), "--token", tokens["replay"], "-o", "shop.mp4")
pictures = [sample for sample in parse_samples(read_file(f"{ROOT}/shop.mp4")) if sample.kind == "video"]
if list(filter(is_picture, first))[-1].body[-12:] not in {picture.data[-12:] for picture in pictures}:
    report_verdict([], "the file has no picture of the changed resolution")
header = list(get_parameter_sets(first))
target, changed = ([unit for picture in pictures[start : start + 30] for unit in split_nal_units(picture.data)] for start in (60, 180))
expected, decoded = hash_pictures(header + target), hash_pictures(header + changed + target)
if len(expected) != 30:
    raise RuntimeError(f"the third second has {len(expected)} pictures, expected 30")
wrong_count = len(set(expected) - set(decoded))
summary = f"after a seek from second 7 to second 2, {wrong_count} of 30 pictures are wrong"
report_verdict([summary] if wrong_count else [], summary)
