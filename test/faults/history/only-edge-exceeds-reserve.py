#!/usr/bin/env python3
"""AD5, VW5: an edge with over half of the edges' rate admits only what the others' reserves hold, the central relays' included.

A sale fills two central relays with 40 Mbit/s and an edge with 100 Mbit/s, which is then killed.
Trigger: it is the only edge. CONTROL=1 adds a second one with 10 Mbit/s."""

import time

from audience import check_failover, fill_cluster, start_relay
from harness import IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

central_ids = ("central-0", "central-1")
addresses = dict(zip(central_ids, deploy_cluster(central_ids, 40)))
addresses["edge-0"] = start_relay("edge-0", 100)
if IS_CONTROL:
    addresses["edge-1"] = start_relay("edge-1", 10)
send_in_background(Seller(addresses["central-0"], "sale", "sale", (("source", 800000),)), 120)
time.sleep(3)
viewers = fill_cluster(list(addresses.values()), ["sale"])
report_verdict(check_failover("edge-0", viewers, addresses), f"all {len(viewers)} viewers have video after the kill")
