#!/usr/bin/env python3
"""AD3: older tickets are admitted first, also to capacity that arrives during a surge.

80 viewers wait in a full cluster, and a relay is added that has capacity for fewer. No client enters at that relay.
Trigger: 500 more viewers join the queue 15 s after them, and 5 s before the relay. CONTROL=1 has them join 8 s after the relay."""

import time

from audience import ResumingViewer, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background


def add_viewers(count: int) -> list[ResumingViewer]:
    viewers = []
    for _ in range(count):
        viewers.append(ResumingViewer(addresses, "sale"))
        time.sleep(2 / count)
    return viewers


addresses = deploy_cluster(("central-0", "central-1"), 20)
addresses += [start_relay(f"edge-{index}", 20) for index in range(4)]
send_in_background(Seller(addresses[0], "sale", "sale", (HIGH,)), 120)
time.sleep(3)
fill_cluster(addresses, ["sale"])
old_viewers = add_viewers(80)
time.sleep(13)
new_viewers = [] if IS_CONTROL else add_viewers(500)
time.sleep(3)
old_viewers = [viewer for viewer in old_viewers if not viewer.admission_time]
start_relay("edge-4", 20)
time.sleep(8)
new_viewers = new_viewers or add_viewers(500)
time.sleep(2)
old_count, new_count = (sum(bool(viewer.admission_time) for viewer in viewers) for viewers in (old_viewers, new_viewers))
if old_count + new_count < 20:
    raise RuntimeError(f"edge-4 added capacity for {old_count + new_count} viewers, expected at least 20")
summary = f"the new capacity went to {old_count} of the {len(old_viewers)} oldest tickets, and to {new_count} that are over 13 s younger"
is_unordered = min(new_count, len(old_viewers) - old_count) > (old_count + new_count) / 5
report_verdict([summary] if is_unordered else [], summary)
