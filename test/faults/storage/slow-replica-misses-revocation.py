#!/usr/bin/env python3
"""AC4, AD14: `stream end --revoke` refuses every publish token issued so far, also at a replica whose clock is slow.

The clock of directory-0 is 40 s slow, and directory-2 is down. The leader pauses for 4 s while an operator revokes a fresh token.
That is repeated until directory-0 has won two elections. CONTROL=1 leaves the clock right.
With TRIGGER=follower the clock is 5 minutes slow, and the operator revokes without any pause.
"""

import os
import signal
import threading
import time

import clock_offset
import storage_harness as harness
from storage_harness import run_binary

IS_FOLLOWER_CASE = os.environ.get("TRIGGER") == "follower"
SLOW_ID, OFFSET_SECONDS = "directory-0", 0 if harness.IS_CONTROL else -300 if IS_FOLLOWER_CASE else -40


def get_leader() -> str:
    return harness.wait_until(lambda: harness.call_admin("/v1/status", replica_id="directory-1").get("leader"), "leader")


def pause_leader() -> None:
    process = harness.processes[get_leader()]
    process.send_signal(signal.SIGSTOP)
    threading.Timer(4, process.send_signal, [signal.SIGCONT]).start()
    time.sleep(3)


def check_revocation(stream: str) -> list[str]:
    token = run_binary("token", "publish", stream).stdout.decode().strip()
    time.sleep(1)
    if not IS_FOLLOWER_CASE:
        pause_leader()
    result = run_binary("stream", "end", stream, "--revoke", check=False)
    if result.returncode:
        return [f"the revocation was refused: {result.stderr.decode().strip()}"] if IS_FOLLOWER_CASE else []
    time.sleep(3)
    status, _ = harness.send_request(address, "POST", f"/v1/streams/{stream}/ingest?pin=1", token)
    harness.log_step(f"{get_leader()} leads, and the revoked token gets {status}")
    return ["the revocation was confirmed, and a token issued before it still gets a grant"] if status == 200 else []


address = harness.deploy_cluster(command_prefixes={SLOW_ID: clock_offset.get_prefix(OFFSET_SECONDS)})[0]
harness.kill_node("directory-2")
time.sleep(6)
while IS_FOLLOWER_CASE and get_leader() == SLOW_ID:
    pause_leader()
    time.sleep(3)
faults, win_count = [], 0
for attempt in range(1 if IS_FOLLOWER_CASE else 10):
    faults = check_revocation(f"shop-{attempt}")
    win_count += get_leader() == SLOW_ID
    if faults or win_count == 2:
        break
harness.report_verdict(faults, "every revocation took effect")
