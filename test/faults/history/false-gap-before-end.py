#!/usr/bin/env python3
"""VW9, docs/reference/viewer-protocol.md: a gap precedes the end record only for unsent segments, unless both halls have restarted.

Trigger: each of 30 sellers ends, waits for the gateway to close, and starts its next broadcast at once. CONTROL=1 waits 80 ms more."""

import time

from harness import IS_CONTROL, LOW, Seller, Viewer, deploy_cluster, report_verdict, send_in_background, wait_until

END_RECORD, RESTART_REASON = 26, 2
gateway, other_gateway, edge = deploy_cluster(("central-0", "central-1", "edge-0"))
sellers = {f"shop-{index}": Seller(gateway, f"shop-{index}", "earlier", (LOW,)) for index in range(30)}
senders = [send_in_background(seller, 5) for seller in sellers.values()]
time.sleep(2.5)
viewers = {stream: Viewer(edge, stream) for stream in sellers}
for sender in senders:
    sender.join()
wait_until(lambda: all(viewers[s].cursor == seller.epoch << 32 | seller.index - 1 for s, seller in sellers.items()), "last segment")
for stream, seller in sellers.items():
    seller.wait_for_acks()
    seller.send_record(END_RECORD)
    while seller.connection.recv(4096):
        pass
    time.sleep(0.08 if IS_CONTROL else 0)
    send_in_background(Seller(other_gateway, stream, "later", (LOW,)), 15)
    time.sleep(0 if IS_CONTROL else 0.08)
time.sleep(3)
false_gaps = [gap for viewer in viewers.values() for gap in viewer.gaps if gap[2] != RESTART_REASON]
print("ended viewers:", sum(viewer.has_ended for viewer in viewers.values()), "gaps:", set(false_gaps))
report_verdict(
    [f"{len(false_gaps)} viewers that have every segment got a gap such as {false_gaps[0]}"] if false_gaps else [], "no gap reports a loss"
)
