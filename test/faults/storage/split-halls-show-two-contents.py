#!/usr/bin/env python3
"""ST3: one sequence has one content.

Each hall gets other bytes for segment 0 while its peer is down, and each has a viewer at another relay. CONTROL=1 sends
the same bytes twice.
"""

import time

from storage_harness import (
    IS_CONTROL,
    LOW,
    ORIGIN_A,
    ORIGIN_B,
    Broadcaster,
    Viewer,
    deploy_cluster,
    kill_node,
    report_verdict,
    start_node,
    wait_until,
)


def show_first_segment(broadcaster: Broadcaster) -> bytes:
    """Returns the start of segment 0 as a new viewer at the broadcaster's relay gets it."""
    viewer = wait_until(lambda: (joined := Viewer(broadcaster.address, "shop")).status == 200 and joined, "admission")
    broadcaster.start_time = time.time() - 1
    broadcaster.send_segments(1)
    return wait_until(lambda: viewer.segments, "segment")[0][2]


first_relay, second_relay = deploy_cluster()
first = Broadcaster(first_relay, "shop", "first", (LOW,)).attach()
kill_node(ORIGIN_B)
contents = [show_first_segment(first)]
for node_id in ("central-0", "central-1", ORIGIN_A):
    kill_node(node_id)
for node_id in (ORIGIN_B, "central-1"):
    start_node(node_id)
second = Broadcaster(second_relay, "shop", "first" if IS_CONTROL else "other", (LOW,), grant=first.grant)
second.ticket = first.ticket
time.sleep(6)
contents.append(show_first_segment(second.attach()))
report_verdict([f"viewers got segment 0 as {contents}"] * (contents[0] != contents[1]), "both viewers got the same bytes")
