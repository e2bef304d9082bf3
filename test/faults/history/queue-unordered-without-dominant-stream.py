#!/usr/bin/env python3
"""AD3: older tickets are admitted first.

Two viewers of each stream wait for 15 s at a full cluster. Five times as many then join the queue, and admitted viewers
leave one at a time. Only tickets of the same stream at the same relay are compared.
Trigger: the viewers watch 12 streams in equal shares. CONTROL=1 has all watch one stream."""

import time

from audience import ResumingViewer, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

STREAM_COUNT = 12
addresses = deploy_cluster(("central-0", "central-1"), 60)
addresses += [start_relay(f"edge-{index}", 20) for index in range(2)]
streams = [f"shop-{index}" for index in range(STREAM_COUNT)]
for index, stream in enumerate(streams):
    send_in_background(Seller(addresses[index % 2], stream, stream, (HIGH,)), 120)
if IS_CONTROL:
    streams = streams[:1] * STREAM_COUNT
time.sleep(3)
edge = addresses[2]
admitted = [viewer for viewer in fill_cluster(addresses, streams) if viewer.address == edge]
old_viewers = [ResumingViewer([edge], stream) for stream in streams * 2]
time.sleep(15)
new_viewers = [ResumingViewer([edge], stream) for stream in streams * 10]
time.sleep(3)
for viewer in admitted[:STREAM_COUNT]:
    viewer.stop_session()
    time.sleep(2)
end_time = time.time()
overtaking = [
    new
    for new in new_viewers
    if new.admission_time
    and any(old.stream == new.stream and (old.admission_time or end_time) > new.admission_time + 3 for old in old_viewers)
]
summary = (
    f"{STREAM_COUNT} departures admitted {sum(bool(old.admission_time) for old in old_viewers)} of the {len(old_viewers)} oldest tickets; "
    f"{len(overtaking)} tickets were admitted over 3 s ahead of a ticket of the same stream that is 15 s older"
)
report_verdict([summary] if len(overtaking) > 4 else [], summary)
