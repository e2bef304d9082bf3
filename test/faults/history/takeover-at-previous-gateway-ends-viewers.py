#!/usr/bin/env python3
"""VW9, VW10, DI5, OP7: once a takeover is attached, the replaced broadcaster cannot end the show.

Trigger: the gateway still runs PREVIOUS_BINARY, as in a rolling upgrade. A takeover with another ladder is attached, and the
replaced broadcaster sends its end before the takeover's first chunk. CONTROL=1 leaves the gateway upgraded."""

import os
import time

import harness
from harness import HIGH, IS_CONTROL, LOW, MID, Seller, Viewer, deploy_cluster, report_verdict, send_in_background

END_RECORD = 26
gateway, _, edge = deploy_cluster(("central-0", "central-1", "edge-0"))
if not IS_CONTROL:
    harness.kill_node("central-0")
    harness.BINARY = os.path.abspath(os.environ["PREVIOUS_BINARY"])
    harness.start_node("central-0")
    harness.wait_until_ready()
    time.sleep(5)
earlier = Seller(gateway, "shop", "earlier", (LOW, MID, HIGH))
sender = send_in_background(earlier, 4)
time.sleep(1.5)
viewer = Viewer(edge, "shop")
sender.join()
earlier.wait_for_acks()
if not viewer.segments:
    raise RuntimeError(f"the viewer has status {viewer.status} and no segment before the takeover")
later = Seller(gateway, "shop", "later", (LOW, MID))
sender = send_in_background(later, 4)
time.sleep(0.4)
print("error of the replaced broadcaster 0.4 s after the takeover:", earlier.error)
earlier.send_record(END_RECORD)
sender.join()
later.wait_for_acks()
time.sleep(1)
print("segments:", [label for _, _, label in viewer.segments], "gaps:", viewer.gaps)
report_verdict(
    ["the viewer got the end record while the takeover was on air"] * viewer.has_ended
    + [f"the viewer got no segment of epoch {later.epoch}"] * (viewer.segments[-1][0] >> 32 != later.epoch),
    "the viewer followed the takeover",
)
