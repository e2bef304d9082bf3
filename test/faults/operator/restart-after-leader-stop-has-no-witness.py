#!/usr/bin/env python3
"""With one of three replicas down, another that is restarted with SIGTERM must rejoin with the third (docs/internals/directory.md).

One follower is restarted while the other is paused. After the cluster is healthy again, the leader is killed, and the first follower
is restarted at once. With CONTROL=1 no follower is paused.
Usage: restart-after-leader-stop-has-no-witness.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

import operator_harness as h

h.deploy_cluster(("central-1",))
leader_id = h.get_status()["leader"]
restarted_id, paused_id = (node_id for node_id in h.REPLICAS if node_id != leader_id)
if not h.IS_CONTROL:
    h.processes[paused_id].send_signal(signal.SIGSTOP)
h.stop_node(restarted_id)
h.start_node(restarted_id)
time.sleep(4)
h.processes[paused_id].send_signal(signal.SIGCONT)
time.sleep(3)
h.wait_until_healthy()
leader_id = h.get_status()["leader"]
if leader_id in (restarted_id, paused_id):
    raise RuntimeError(f"the leadership has moved to {leader_id}")
h.stop_node(leader_id, signal.SIGKILL)
h.stop_node(restarted_id)
h.start_node(restarted_id)
try:
    h.wait_until_ready(15)
except TimeoutError as error:
    h.report_verdict([f"no leader within 15 s of the restart of {restarted_id}: {error}"], "")
h.report_verdict([], "there is a leader after the restart")
