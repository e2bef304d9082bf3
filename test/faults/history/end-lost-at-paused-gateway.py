#!/usr/bin/env python3
"""IN1, VW9: a seller's end must reach viewers if its gateway pauses just before it. CONTROL=1 pauses the gateway 3 s earlier."""

import signal
import time

import harness as h
import remote_client as r

urls = r.deploy_https_cluster(("central-0", "central-1", "edge-0", "edge-1"))
publisher = r.start_client("publish", "shop", "--relay", urls["central-0"], "--pin", "--token", h.PUBLISH_TOKEN, "--kbps", "32,64,96")
viewer = r.start_client("watch", "shop", "--relay", urls["edge-0"])
h.wait_until(lambda: len(publisher.find_lines("acked")) >= 8, "8 acks")
h.processes["central-0"].send_signal(signal.SIGSTOP)
time.sleep(3.2 if h.IS_CONTROL else 0.1)
publisher.process.send_signal(signal.SIGINT)
stopped_at = time.monotonic()
exit_status = publisher.process.wait(30)
end_delay = h.wait_until(lambda: viewer.find_lines("^end of"), "end record", 60)[0][0] - stopped_at
publisher.print_lines("publisher", stopped_at)
viewer.print_lines("viewer", stopped_at)
summary = f"the publisher exited with {exit_status}, and the viewer got the end after {end_delay:.1f} s"
h.report_verdict([summary + ", expected under 10 s"] if end_delay > 10 else [], summary)
