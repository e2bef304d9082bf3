#!/usr/bin/env python3
"""VW10: the end record comes 30 s after a broadcaster's disconnect.

Trigger: both halls of another shard are down. The stream's own halls and all relays are healthy. CONTROL=1 kills no hall."""

import socket
import time

from harness import IS_CONTROL, Seller, Viewer, add_shard, deploy_cluster, kill_node, report_verdict, send_in_background

gateway, _, edge = deploy_cluster(("central-0", "central-1", "edge-0"))
seller = Seller(gateway, "shop", "first")
sender = send_in_background(seller, 14)
time.sleep(2)
viewer = Viewer(edge, "shop")
add_shard()
if not IS_CONTROL:
    kill_node("origin-a1")
    kill_node("origin-b1")
sender.join()
seller.wait_for_acks()
if viewer.is_closed or not viewer.segments:
    raise RuntimeError(f"the viewer has status {viewer.status} and is not playing before the disconnect")
seller.connection.shutdown(socket.SHUT_RDWR)
disconnect_time = time.time()
while not viewer.has_ended and time.time() - disconnect_time < 45:
    time.sleep(0.1)
report_verdict(
    [] if viewer.has_ended else ["no end record 45 s after the broadcaster's disconnect"],
    f"the end record came after {time.time() - disconnect_time:.1f} s",
)
