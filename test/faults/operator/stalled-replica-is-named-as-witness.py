#!/usr/bin/env python3
"""With one of three replicas down, another that is restarted with SIGTERM must rejoin with the third (docs/internals/directory.md).

The replica that is down has a stalled disk: strace delays each fdatasync by 120 s. With CONTROL=1 it is paused with SIGSTOP instead.
The other two are restarted in turn, 20 times in all, since the choice of the witness is a race.
Usage: stalled-replica-is-named-as-witness.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import atexit
import signal
import subprocess
import time

import operator_harness as h

h.deploy_cluster(("central-1",))
leader_id = h.get_status()["leader"]
stalled_id = next(node_id for node_id in h.REPLICAS if node_id != leader_id)
other_ids = [node_id for node_id in h.REPLICAS if node_id != stalled_id]
h.ENVIRONMENT["VOKALO_ADMIN"] = ",".join("http://" + a for node_id, a in zip(h.REPLICAS, h.ADMIN_ADDRESSES) if node_id in other_ids)
if h.IS_CONTROL:
    h.processes[stalled_id].send_signal(signal.SIGSTOP)
else:
    expressions = ["-e", "trace=fsync,fdatasync", "-e", "signal=none", "-e", "inject=fsync,fdatasync:delay_enter=120000000"]
    tracer = subprocess.Popen(["strace", "-f", "-p", str(h.processes[stalled_id].pid), *expressions], stderr=subprocess.PIPE)
    atexit.register(tracer.kill)
    tracer.stderr.readline()  # the line that reports the attachment
h.run_command("sale", "add", "other", "--opens", "1h", "--viewers", 1)  # a commit makes the replica wait for its disk
time.sleep(6)
h.log([problem["summary"] for problem in h.get_status().get("problems") or []])
for index in range(20):
    node_id = other_ids[index % 2]
    h.stop_node(node_id)
    h.start_node(node_id)
    try:
        h.wait_until(lambda: all(map(h.is_ready, other_ids)), "leader", 15)
    except TimeoutError:
        reason = h.send_request(h.nodes[node_id]["monitor"], "GET", "/readyz")[1].decode().strip()
        h.report_verdict([f"no leader within 15 s of restart {index + 1}, of {node_id}: {reason}"], "")
    time.sleep(0.5)
h.report_verdict([], "there was a leader after each restart")
