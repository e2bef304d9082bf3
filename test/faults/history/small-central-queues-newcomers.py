#!/usr/bin/env python3
"""B4: newcomers are queued only under overload.

One viewer joins each of 60 streams of 400 kbit/s, at four edges of 60 Mbit/s, and may be redirected.
Trigger: central-0 has 10 Mbit/s and central-1 has 200. CONTROL=1 gives both 105."""

import os
import time

import harness
from audience import ResumingViewer, start_relay
from harness import HIGH, IS_CONTROL, Seller, report_verdict, send_in_background
from long_tail import print_status

harness.deploy_cluster(("central-0",), 105 if IS_CONTROL else int(os.environ.get("SMALL_MBPS", "10")))
start_relay("central-1", 105 if IS_CONTROL else 200)
addresses = [start_relay(f"edge-{index}", 60) for index in range(4)]
time.sleep(3)
streams = [f"stream-{index}" for index in range(60)]
for index, stream in enumerate(streams):
    send_in_background(Seller(addresses[index % 4], stream, stream, (HIGH,)), 200)
time.sleep(1.5)
viewers = []
for stream in streams:
    time.sleep(0.2)
    viewers.append(ResumingViewer(addresses, stream))
time.sleep(15)
print_status()
waiting_count = sum(not viewer.admission_time for viewer in viewers)
print("missed segments:", sum(viewer.missed_count for viewer in viewers))
report_verdict([f"{waiting_count} of 60 newcomers are still queued after 15 s"] if waiting_count else [], "all 60 newcomers were admitted")
