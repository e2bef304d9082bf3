#!/usr/bin/env python3
"""Two running replicas of three must have a leader.

Trigger: one replica is killed, and each of the others is then restarted with SIGTERM. With CONTROL=1 none is killed."""

import signal

from harness import IS_CONTROL, call_admin, deploy_cluster, kill_process, replica_ids, report_verdict, start_process, wait_until

deploy_cluster()
if not IS_CONTROL:
    kill_process(replica_ids[0])
for name in replica_ids[1:]:
    kill_process(name, signal.SIGTERM)
    start_process(name)
    if not wait_until(lambda: call_admin("/v1/status", admin_ids=[name]), "status", 15, is_required=False):
        report_verdict([f"no leader within 15 s of the restart of {name}"], "")
report_verdict([], "there was a leader after each restart")
