#!/usr/bin/env python3
"""PL8, docs/guides/cues.md: a cue that is answered 200 reaches the show on air, also after a reconnect. A live stream gets no 409.

A show starts at another gateway 0.3 s after the previous one's end, and a cue is posted at once. CONTROL=1 waits 6 s between the shows.
"""

import collections
import time

from cue_case import CueBroadcaster, post_cue, run_streams
from storage_harness import IS_CONTROL, deploy_cluster, report_verdict

STREAM_COUNT = 20
first_gateway, second_gateway = deploy_cluster()


def run_stream(stream: str) -> str:
    """Returns the fault, or an empty string."""
    earlier = CueBroadcaster(first_gateway, stream)
    time.sleep(6)
    earlier.end_show()
    time.sleep(6 if IS_CONTROL else 0.3)
    later = CueBroadcaster(second_gateway, stream)
    if (status := post_cue(stream, "later")) != 200:
        return f"got {status} for a live stream"
    time.sleep(8)
    if not later.titles:
        return "got 200 and never reached the broadcaster"
    reconnected = CueBroadcaster(second_gateway, stream)
    time.sleep(6)
    return "" if reconnected.titles else "were lost at a reconnect"


counts = collections.Counter(run_streams(run_stream, STREAM_COUNT))
report_verdict([f"{count} of {STREAM_COUNT} cues {fault}" for fault, count in counts.items() if fault], "every cue stays in its show")
