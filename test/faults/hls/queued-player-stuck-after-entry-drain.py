#!/usr/bin/env python3
"""HL8, AD3: a queued stock player is admitted once the cluster has capacity, also if the relay at which it first waited is drained.

The players retry at the URL that answered, as ffmpeg does with -reconnect_on_http_error. Their entry relay is drained. Single viewers
leave other relays, so several players are redirected for one vacancy. Three large edges then start. The control drains nothing.
"""

from hls_harness import IS_CONTROL, run_case
from queue_case import QueueCase, check_admissions

CASE = QueueCase(
    player_count=120,
    round_count=11,
    departures_per_round=2,
    added_edge_mbps=400,
    stuck_parameter="hops=3",
    drains_entry=not IS_CONTROL,
    drain_delay_seconds=1,
    poll_interval_seconds=1,
)

run_case(
    lambda cluster: check_admissions(cluster, CASE),
    relays=(("central-1", 20), ("central-2", 20), ("edge-1", 10), ("edge-2", 30), ("edge-3", 30)),
)
