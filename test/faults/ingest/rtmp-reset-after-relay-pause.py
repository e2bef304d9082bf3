#!/usr/bin/env python3
"""An idle relay resets an RTMP connection that was opened while the relay was paused, and ffmpeg exits.

Trigger: the relay is paused for 3.5 s, and ffmpeg connects meanwhile. CONTROL=1 leaves the pause out.
The case passes if the broadcast goes on air.
"""

import signal
import time

from ingest_harness import (
    IS_CONTROL,
    count_pictures,
    deploy_cluster,
    encode_media,
    export_segments,
    get_rtmp_url,
    processes,
    report_verdict,
    start_client,
)

path = encode_media("input.mp4", 10)
deploy_cluster()
if not IS_CONTROL:
    processes["central-0"].send_signal(signal.SIGSTOP)
encoder = start_client("shop", ["ffmpeg", "-v", "error", "-re", "-i", path, "-c", "copy", "-f", "flv", get_rtmp_url("shop")])
time.sleep(3.5)
processes["central-0"].send_signal(signal.SIGCONT)
encoder.wait(60)
time.sleep(1)
picture_count = count_pictures(export_segments("shop"))
summary = f"ffmpeg exited with {encoder.returncode}, and {picture_count} of 300 pictures are stored"
report_verdict([summary] if encoder.returncode or not picture_count else [], summary)
