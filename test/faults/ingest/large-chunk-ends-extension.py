#!/usr/bin/env python3
"""An encoder stops while its reopening for a higher bitrate waits for the directory, and connects to another relay. Its backlog
must be added to the previous epoch (IN12; docs/reference/encoders.md), although one of its chunks exceeds 2 s of that epoch's bitrate.

The case passes if every picture of the first connection is stored. With CONTROL=1 the bitrate rises less.
TRIGGER=picture also makes one picture that large.
"""

import os
import time

from ingest_harness import (
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    encode_media,
    export_segments,
    parse_samples,
    pause_process,
    processes,
    report_verdict,
    start_thread,
)
from reopen_case import publish_tags
from rtmp_client import is_picture, read_tags

# One second of noise, as at a flash or a fast pan, follows a calm picture.
noise = f",noise=alls={30 if IS_CONTROL else 90}:allf=t:enable='between(t,5,6)'"
first = read_tags(encode_media("first.flv", 10, "-crf", "26", size="256x144" if not IS_CONTROL else "192x108", video_filter=noise))
if os.environ.get("TRIGGER") == "picture":
    index = next(index for index, tag in enumerate(first) if is_picture(tag) and tag.timestamp_ms >= 7000)
    # An SEI message of unregistered user data follows the tag's 5 bytes of header.
    unit, body = b"\x06\x05" + b"\xff" * 1000 + b"\x01" + b"x" * 255_001 + b"\x80", first[index].body
    first[index] = first[index]._replace(body=body[:5] + len(unit).to_bytes(4, "big") + unit + body[5:])
second = read_tags(encode_media("next.flv", 16, "-b:v", "150k", size="160x90"))
deploy_cluster()
publish_tags([], "central-1")  # a relay needs the directory for its first check of a token
connection = start_thread(publish_tags, first, "central-0")
time.sleep(4)
for node_id in REPLICAS:
    start_thread(pause_process, processes[node_id], 10)
connection.join()
publish_tags(second, "central-1")
expected, deadline = {tag.body[-12:] for tag in first if is_picture(tag)}, time.monotonic() + 30
while True:
    missing = expected - {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
    if not missing or time.monotonic() > deadline:
        break
    time.sleep(1)
report_verdict([f"{len(missing)} of {len(expected)} pictures are not stored"] if missing else [], "every picture is stored")
