#!/usr/bin/env python3
"""AD3, HL8: older tickets are admitted first, also those of stock HLS players.

20 HLS players retry at edge-0 of a full cluster. 12 s later 20 native viewers join the queue, and 8 admitted viewers of edge-1 leave.
Trigger: the native viewers enter at edge-1. CONTROL=1 has them enter at edge-0."""

import threading
import time
import urllib.error
import urllib.request

from audience import ResumingViewer, fill_cluster, start_relay
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, report_verdict, send_in_background

PLAYER_COUNT, DEPARTURE_COUNT = 20, 8
admission_times: list[float] = []


def retry_join(address: str, user_agent: str) -> None:
    """Requests index.m3u8 after each Retry-After, until it is admitted."""
    request = urllib.request.Request(f"http://{address}/v1/streams/sale/index.m3u8", headers={"User-Agent": user_agent})
    while True:
        try:
            with urllib.request.urlopen(request, timeout=4):
                admission_times.append(time.time())
                return
        except urllib.error.HTTPError as refusal:
            time.sleep(int(refusal.headers.get("Retry-After", 1)))
        except OSError:
            time.sleep(1)


addresses = deploy_cluster(("central-0", "central-1"), 12) + [start_relay(f"edge-{index}", 12) for index in range(3)]
send_in_background(Seller(addresses[0], "sale", "sale", (HIGH,)), 120)
time.sleep(3)
leaving = [viewer for viewer in fill_cluster(addresses, ["sale"]) if viewer.address == addresses[3]]
for index in range(PLAYER_COUNT):
    threading.Thread(target=retry_join, args=(addresses[2], f"player-{index}"), daemon=True).start()
time.sleep(12)
natives = [ResumingViewer([addresses[2 if IS_CONTROL else 3]], "sale") for _ in range(PLAYER_COUNT)]
for index in range(DEPARTURE_COUNT):
    time.sleep(1.5)
    leaving[index].stop_session()
time.sleep(2)
native_count = sum(bool(viewer.admission_time) for viewer in natives)
summary = f"{native_count} younger tickets were admitted, and {len(admission_times)} of {PLAYER_COUNT} HLS players"
report_verdict([summary] if native_count > 3 and len(admission_times) < PLAYER_COUNT else [], summary)
