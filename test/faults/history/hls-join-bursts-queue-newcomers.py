#!/usr/bin/env python3
"""B4: newcomers are queued only under overload, and joins that never fetch hold at most 15% of a link (docs/reference/hls.md).

Two relays have capacity for 85 viewers. A viewer joins twice a second, and leaves once it is admitted.
Trigger: one client requests index.m3u8 150 times every 11 s, and fetches nothing else. CONTROL=1 leaves it out."""

import os
import threading
import time

from audience import ResumingViewer
from harness import IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background, send_request

PERIOD = float(os.environ.get("PERIOD", "11"))


def send_join_bursts() -> None:
    while True:
        statuses = [send_request(addresses[index % 2], "GET", "/v1/streams/sale/index.m3u8")[0] for index in range(150)]
        print("burst:", {status: statuses.count(status) for status in set(statuses)}, flush=True)
        time.sleep(PERIOD)


addresses = deploy_cluster(relay_mbps=100)
send_in_background(Seller(addresses[0], "sale", "sale", (("source", 1_000_000),)), 120)
time.sleep(3)
if not IS_CONTROL:
    threading.Thread(target=send_join_bursts, daemon=True).start()
viewers: list[ResumingViewer] = []
for index in range(90):
    if index < 70:
        viewers.append(ResumingViewer(addresses, "sale"))
    time.sleep(0.5)
    for viewer in viewers:
        if viewer.admission_time and not viewer.is_stopped:
            viewer.stop_session()
waits = [(viewer.admission_time or time.time()) - viewer.arrival_time for viewer in viewers]
print("waits in seconds:", [round(wait) for wait in waits])
queued_count = sum(viewer.queued_join_count > 0 for viewer in viewers)
report_verdict(
    [f"{queued_count} of 70 newcomers were queued in an idle cluster, for up to {max(waits):.0f} s"] if queued_count > 14 else [],
    f"{queued_count} of 70 newcomers were queued",
)
