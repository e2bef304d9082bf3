#!/usr/bin/env python3
"""HL8, AD3: a queued stock player is admitted once the cluster has capacity, and not after later newcomers.

The players retry at the URL that answered, as ffmpeg does with -reconnect_on_http_error. Single viewers leave other relays, so several
players are redirected for one vacancy. Three large edges then start. CONTROL=1: the players retry at the original URL.
"""

from hls_harness import IS_CONTROL, run_case
from queue_case import QueueCase, check_admissions

CASE = QueueCase(
    player_count=50, round_count=9, departures_per_round=1, added_edge_mbps=200, stuck_parameter="pin=1", retries_at_entry=IS_CONTROL
)

run_case(
    lambda cluster: check_admissions(cluster, CASE),
    relays=(("central-1", 10), ("central-2", 10), ("edge-1", 10), ("edge-2", 20), ("edge-3", 20)),
)
