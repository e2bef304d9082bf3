#!/usr/bin/env python3
"""A native publisher's end record ends its show at once (docs/reference/terms.md, "Shows"), and the webhook stream.ended says so.

Trigger: both halls are killed and started just after the gateway has confirmed the end and a viewer has received it. The origins
report every 2 s, so several streams end in turn. CONTROL=1 waits 4 s before the kill."""

import time

from harness import (
    IS_CONTROL,
    Broadcaster,
    WebhookReceiver,
    deploy_cluster,
    join_viewer,
    kill_process,
    report_verdict,
    start_process,
    wait_until,
    wait_until_ready,
)

STREAMS, ORIGIN_IDS, END_RECORD = [f"shop-{index}" for index in range(12)], ["origin-a0", "origin-b0"], 26
receiver = WebhookReceiver()
deploy_cluster(directory_settings=receiver.settings, replica_count=1)
broadcasters = [Broadcaster("central-1", stream).start_sending() for stream in STREAMS]
viewers = [join_viewer("central-2", stream) for stream in STREAMS]
wait_until(lambda: all(map(receiver.list_events, STREAMS)), "stream.started")
for broadcaster in broadcasters:
    broadcaster.is_stopped = True
for broadcaster in broadcasters:
    broadcaster.stop_sending()
    broadcaster.wait_for_acks()
for broadcaster in broadcasters:
    broadcaster.send_record(END_RECORD)
    time.sleep(0.2)
wait_until(lambda: all(viewer.has_end for viewer in viewers), "end record at the viewers")
time.sleep(4 if IS_CONTROL else 0.3)
for node_id in ORIGIN_IDS:
    kill_process(node_id)
for node_id in ORIGIN_IDS:
    start_process(node_id)
wait_until_ready(ORIGIN_IDS)
time.sleep(15)
events = {stream: [event[:2] for event in receiver.list_events(stream)] for stream in STREAMS}
faults = [f"{stream} has only {events[stream]} 15 s later" for stream in STREAMS if ("ended", "publisher") not in events[stream]]
report_verdict(faults, "each end record ended its show")
