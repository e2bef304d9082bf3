#!/usr/bin/env python3
"""AC6, IN3: a backfill that is offline while the ticket key changes still stores its backlog.

Nine broadcasters end after a site cut of 7 s. While they backfill they are paused for 13 s, in which the operator revokes edge-3, which had
been stopped before they began. CONTROL=1 revokes nothing.
"""

import signal
import time

from backfill_harness import Backlog
from fault_harness import SITE_HOST
from hls_harness import IS_CONTROL, Cluster, run_case


def check_backfill(cluster: Cluster) -> tuple[bool, str]:
    cluster.kill_node("edge-3")
    backlog = Backlog(cluster)
    backlog.create_backlog()
    backlog.end_broadcasts()
    for publisher in backlog.publishers.values():
        publisher.send_signal(signal.SIGSTOP)
    time.sleep(7)  # the gateways close their connections
    if not IS_CONTROL:
        cluster.run_cli("node", "revoke", "edge-3")
    time.sleep(6)
    for publisher in backlog.publishers.values():
        publisher.send_signal(signal.SIGCONT)
    return backlog.check_history()


run_case(check_backfill, relays=(("central-1", 200), ("central-2", 200), ("edge-3", 200)), host=SITE_HOST)
