#!/usr/bin/env python3
"""Sellers fill the relays, and one more waits with its ticket. Just after a refusal, a seller leaves and a newcomer takes its capacity.

CONTROL=1 omits the newcomer. The case passes if the waiting seller is admitted."""

import socket
import time

from audience import QueuedSeller, fill_with_sellers
from harness import HIGH, IS_CONTROL, deploy_cluster, report_verdict, wait_until

RELAY_IDS = ("central-0", "central-1", "edge-0", "edge-1")
addresses = deploy_cluster(RELAY_IDS, 12)
sellers = [fill_with_sellers(address, node_id, (HIGH,)) for node_id, address in zip(RELAY_IDS, addresses)]
waiting = QueuedSeller(addresses[0], "waiting", (HIGH,))
time.sleep(3)
refusal = waiting.refusal
wait_until(lambda: waiting.admission_time or waiting.refusal is not refusal, "further refusal")
sellers[0][0].connection.shutdown(socket.SHUT_RDWR)
time.sleep(0.1)
if not IS_CONTROL:
    QueuedSeller(addresses[0], "newcomer", (HIGH,))
time.sleep(6)
report_verdict([] if waiting.admission_time else ["the waiting seller is still queued"], "the waiting seller was admitted")
