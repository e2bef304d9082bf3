#!/usr/bin/env python3
"""VW9: the end record comes when the broadcast ends. The gateway is cut off from both halls just before the seller's end.

It must not close the connection in order, which tells the seller that the end is delivered. CONTROL=1 cuts nothing.
"""

import time

from directory_harness import IS_CONTROL, Broadcaster, block_connections, deploy_cluster, join_viewer, nodes, report_verdict, wait_until

END_RECORD = 26
deploy_cluster(("central-1", "central-2", "edge-1", "edge-2"))
broadcaster = Broadcaster("edge-2", "shop").start_sending()
viewer = join_viewer("edge-1", "shop")
wait_until(lambda: len(viewer.sequences) >= 2, "second segment")
broadcaster.stop_sending()
broadcaster.wait_for_acks()
if not IS_CONTROL:
    block_connections(*(("edge-2", node_id) for node_id in nodes if node_id.startswith("origin")))
broadcaster.send_record(END_RECORD)
time.sleep(0.5)
broadcaster.connection.setblocking(False)
try:
    while broadcaster.connection.recv(4096):
        pass
except OSError:
    report_verdict([], "the gateway has not confirmed the end, so the seller repeats it elsewhere")
has_end = wait_until(lambda: viewer.has_end, "end record", 10, is_required=False)
report_verdict([] if has_end else ["the gateway closed in order, and the viewer has no end 10 s later"], "the viewer got the end")
