#!/usr/bin/env python3
"""PL8: a cue is current until its show ends.

A cue is posted 0.5 s before the end of a show, and the next show starts at the same gateway 0.1 s after it. CONTROL=1 waits 6 s.
"""

import time

from cue_case import CueBroadcaster, post_cue, run_streams
from storage_harness import IS_CONTROL, deploy_cluster, report_verdict

STREAM_COUNT = 20
gateway = deploy_cluster()[0]


def run_stream(stream: str) -> bool:
    earlier = CueBroadcaster(gateway, stream)
    time.sleep(6)
    if (status := post_cue(stream, "earlier")) != 200:
        raise RuntimeError(f"the cue has status {status}")
    time.sleep(0.5)
    earlier.end_show()
    time.sleep(6 if IS_CONTROL else 0.1)
    later = CueBroadcaster(gateway, stream)
    time.sleep(6)
    return "earlier" in later.titles


stale_count = sum(run_streams(run_stream, STREAM_COUNT))
report_verdict([f"{stale_count} of {STREAM_COUNT} shows got the previous show's cue"] * (stale_count > 0), "no cue enters the next show")
