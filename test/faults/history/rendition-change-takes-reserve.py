#!/usr/bin/env python3
"""AD1, AD4, AD5: in a full cluster, a change of rendition neither ends a session nor uses the failover reserve.

Trigger: viewers that were admitted at "mid" without lower=1 resume with rendition=high, as the browser player with
acceptLower: false does in setRendition and when it steps up. Those of edge-0 do not. CONTROL=1 resumes with "mid"."""

import time

from audience import check_failover, fill_cluster
from harness import HIGH, IS_CONTROL, MID, Seller, deploy_cluster, report_verdict, send_in_background

RELAY_IDS = ("central-0", "central-1", "edge-0", "edge-1", "edge-2", "edge-3")
addresses = dict(zip(RELAY_IDS, deploy_cluster(RELAY_IDS, 12)))
send_in_background(Seller(addresses["central-0"], "shop", "first", (MID, HIGH)), 120)
viewers = fill_cluster(list(addresses.values()), ["shop"], rendition="mid")
for viewer in [viewer for viewer in viewers if viewer.address != addresses["edge-0"]]:
    viewer.set_rendition("mid" if IS_CONTROL else "high")
    time.sleep(0.05)
time.sleep(8)
queued_count = sum(viewer.queued_resume_count > 0 and not viewer.address for viewer in viewers)
faults = [f"{queued_count} of {len(viewers)} admitted viewers are queued with no fault"] if queued_count else []
for viewer in viewers:
    if not viewer.address:
        viewer.stop_session()
report_verdict(faults + check_failover("edge-0", viewers, addresses), "every viewer kept its session")
