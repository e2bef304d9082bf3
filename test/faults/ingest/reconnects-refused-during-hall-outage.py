#!/usr/bin/env python3
"""While one hall is down, a seller's only RTMP connection is refused because its 32 closed ones still count (ST2).

Trigger: hall b is killed, and one encoder reconnects 34 times, one connection at a time. CONTROL=1 leaves the hall running.
The case passes if every connection is accepted.
"""

import time

from ingest_harness import IS_CONTROL, deploy_cluster, encode_media, get_rtmp_url, kill_node, report_verdict, start_client

CONNECTION_COUNT = 34
path = encode_media("input.mp4", 2)
deploy_cluster()
if not IS_CONTROL:
    kill_node("origin-b")
time.sleep(2)
command = ["ffmpeg", "-v", "error", "-re", "-i", path, "-c", "copy", "-f", "flv", get_rtmp_url("shop")]
refused = [number for number in range(1, CONNECTION_COUNT + 1) if start_client("shop", command).wait(30)]
report_verdict([f"connections {refused} of {CONNECTION_COUNT} were refused"] if refused else [], "every connection was accepted")
