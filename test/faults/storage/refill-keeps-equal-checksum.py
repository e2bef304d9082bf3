#!/usr/bin/env python3
"""ST1, ST4: a refill replaces other bytes under an acked index.

Hall a loses its disk while hall b is down, and is sent segment 0 again with other bytes of the same CRC-32C. With CONTROL=1
their checksum differs.
"""

import shutil
import time

import storage_harness as h

# The polynomial of CRC-32C, with its 33rd bit. Adding it to a payload changes no checksum.
POLYNOMIAL = (0x82F63B78 << 1 | 1).to_bytes(5, "little")


class ModifyingBroadcaster(h.Broadcaster):
    def make_payloads(self, index: int) -> list[bytes]:
        payload = super().make_payloads(index)[0]
        difference = b"\x01" if h.IS_CONTROL else POLYNOMIAL
        return [bytes(a ^ b for a, b in zip(payload, difference)) + payload[len(difference) :]]


first_relay, second_relay = h.deploy_cluster()
first = h.Broadcaster(first_relay, "shop", "first", (h.LOW,)).attach()
first.send_segments(1)
first.wait_for_acks()
for node_id in ("central-0", *h.ORIGINS):
    h.kill_node(node_id)
shutil.rmtree(f"{h.ROOT}/{h.ORIGIN_A}")
h.start_node(h.ORIGIN_A)
second = ModifyingBroadcaster(second_relay, "shop", "first", (h.LOW,), grant=first.grant)
second.ticket, second.start_time = first.ticket, first.start_time
time.sleep(3)
second.attach().send_segments(1)
h.wait_until(lambda: h.export_epoch(h.ORIGIN_A, "shop", first.epoch)[0], "stored resend")
h.start_node(h.ORIGIN_B)
h.wait_until_ready(h.ORIGINS)
differing = [node_id for node_id in h.ORIGINS if h.export_epoch(node_id, "shop", first.epoch)[0].get(0) != first.make_payloads(0)]
h.report_verdict([f"{node_id} holds other bytes than the acked ones" for node_id in differing], "both halls hold the acked bytes")
