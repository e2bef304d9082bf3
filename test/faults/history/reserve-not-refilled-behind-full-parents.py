#!/usr/bin/env python3
"""AD5, VW5: the reserve is refilled within seconds of an edge's return, so the next loss of one edge drops no viewer.

A sale fills four edges. edge-3 is killed and restarted, and edge-2 is killed 20 s later.
Trigger: a long tail takes about 40% of the two central relays' links. CONTROL=1 leaves it out."""

import os
import time

from audience import check_failover, count_by_relay, fill_cluster
from harness import IS_CONTROL, kill_node, report_verdict, start_node, wait_until_ready
from long_tail import SALE, deploy_sale, print_status

edges, viewers = deploy_sale(10, 0 if IS_CONTROL else int(os.environ.get("STREAM_COUNT", "16")), viewers_per_stream=3)
viewers += fill_cluster(list(edges.values()), [SALE])
print("viewers at first:", count_by_relay(viewers, edges))
kill_node("edge-3")
time.sleep(3)
start_node("edge-3")
wait_until_ready(("edge-3",))
time.sleep(20)
print_status()
refill_counts = count_by_relay(viewers, edges)
faults = check_failover("edge-2", viewers, edges)
print("viewers that missed segments:", sum(viewer.missed_count > 0 for viewer in viewers))
if refill_counts["edge-3"] < 10:
    faults.append(f"the reserve is not refilled 20 s after the return of edge-3; viewers: {refill_counts}")
report_verdict(faults, "the reserve was refilled, and no admitted viewer was queued")
