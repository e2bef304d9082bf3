#!/usr/bin/env python3
"""B2, VW9: a late resume never gets an end that hides stored segments.

Trigger: the show's last epoch ends before its first segment, and a viewer of the earlier epoch resumes 35 s later.
CONTROL=1 sends one segment in the last epoch."""

import json
import socket
import time

from harness import IS_CONTROL, Seller, Viewer, deploy_cluster, format_sequence, report_verdict, send_in_background, sleep_until

END_RECORD = 26
gateway, _, edge = deploy_cluster(("central-0", "central-1", "edge-0"))
earlier = Seller(gateway, "shop", "earlier")
sender = send_in_background(earlier, 8)
sleep_until(earlier.start_time + 1.2)
viewer = Viewer(edge, "shop")
sleep_until(earlier.start_time + 3.5)
viewer.connection.shutdown(socket.SHUT_RDWR)
sender.join()
earlier.wait_for_acks()
last_acked = earlier.epoch << 32 | earlier.index - 1
if not 0 < viewer.cursor < last_acked:
    raise RuntimeError(f"the viewer's cursor is {format_sequence(viewer.cursor)}, expected one within epoch {earlier.epoch}")
later = Seller(gateway, "shop", "later")
later.send_segments(1 if IS_CONTROL else 0)
later.wait_for_acks()
time.sleep(0.5)
later.send_record(END_RECORD)
time.sleep(0.5)
for seller in (earlier, later):
    seller.connection.shutdown(socket.SHUT_RDWR)
time.sleep(35)
start_time = time.time()
for _ in range(50):
    resumed = Viewer(edge, "shop", f"&ticket={viewer.sessions[-1]['ticket']}&after={viewer.cursor}&current=2")
    if resumed.status != 503:
        break
    time.sleep(0.5)
print(f"status 503 for {time.time() - start_time:.1f} s")
print("cursor:", format_sequence(viewer.cursor), "last acked:", format_sequence(last_acked), "answer:", resumed.status, resumed.refusal)
last_marked = int(json.loads(resumed.refusal).get("gap", {}).get("last", viewer.cursor))
report_verdict(
    [f"410 without a gap for {last_acked - last_marked} acked segments"] if resumed.status == 410 and last_marked < last_acked else [],
    "no end hides an acked segment",
)
