#!/usr/bin/env python3
"""B4, ST16, VW10, OP13: a stream that is interrupted for under 30 s keeps its reservation, and its show continues.

Sellers fill every relay. One of them loses its connection, and returns 3 s later with a new grant and the same ladder,
as a restarted app or any stock encoder does. It asks at its previous gateway, since no other relay has capacity.
Trigger: new sellers are waiting in the queue. CONTROL=1 omits them."""

import socket
import time

from audience import QueuedSeller, ResumingViewer, fill_with_sellers
from harness import HIGH, IS_CONTROL, deploy_cluster, report_verdict, wait_until

RELAY_IDS = ("central-0", "central-1", "edge-0", "edge-1")
addresses = deploy_cluster(RELAY_IDS, 12)
seller = QueuedSeller(addresses[0], "shop", (HIGH,))
viewer = ResumingViewer(addresses[2:], "shop")
wait_until(lambda: viewer.cursor, "segment")
for node_id, address in zip(RELAY_IDS, addresses):
    fill_with_sellers(address, node_id, (HIGH,))
newcomers = [QueuedSeller(addresses[0], f"newcomer-{index}", (HIGH,)) for index in range(0 if IS_CONTROL else 3)]
time.sleep(2)
seller.connection.shutdown(socket.SHUT_RDWR)
time.sleep(3)
returned = QueuedSeller(addresses[0], "shop", (HIGH,))
time.sleep(32)
print(f"admitted newcomers: {sum(bool(newcomer.admission_time) for newcomer in newcomers)}")
faults = [] if returned.admission_time else [f"the returning seller is still refused after 32 s, with {returned.refusal.get('reason')}"]
report_verdict(faults + ["its viewer got the end record"] * viewer.has_ended, "the seller returned, and its viewer continued")
