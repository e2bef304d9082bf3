#!/usr/bin/env python3
"""VW5, AD4, AD5: every admitted viewer resumes when one edge of a full cluster is killed.

Trigger: after the viewers (without lower=1) were admitted, the broadcaster adds a higher rendition. They stay at the
lower one for lack of capacity. CONTROL=1 keeps the ladder in the second epoch."""

import collections
import time

from audience import check_failover, fill_cluster
from harness import IS_CONTROL, MID, Seller, deploy_cluster, report_verdict, send_in_background, wait_until

RELAY_IDS = ("central-0", "central-1", "edge-0", "edge-1", "edge-2", "edge-3")
SOURCE = ("source", 1000000)
addresses = dict(zip(RELAY_IDS, deploy_cluster(RELAY_IDS, 12)))
send_in_background(Seller(addresses["central-0"], "shop", "first", (MID,)), 120)
viewers = fill_cluster(list(addresses.values()), ["shop"])
seller = Seller(addresses["central-0"], "shop", "second", (MID,) if IS_CONTROL else (MID, SOURCE))
send_in_background(seller, 120)
wait_until(lambda: all(viewer.cursor >> 32 == seller.epoch for viewer in viewers), "segment of the second epoch at every viewer")
time.sleep(5)
print("viewers by rendition index:", dict(collections.Counter(viewer.rendition for viewer in viewers)))
report_verdict(check_failover("edge-0", viewers, addresses), "every viewer resumed")
