#!/usr/bin/env python3
"""One command of the previous release's CLI takes effect once, and does not deny its own effect (OP10).

Trigger: both origins are partitioned from the directory for 6 s during `stream end` and `sale remove`. With CONTROL=1 they are not.
Usage: PREVIOUS_BINARY=PATH/TO/547cd82 previous-cli-repeats-changes.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it
could not run."""

import os
import subprocess
import time

from harness import (
    IS_CONTROL,
    ROOT,
    Broadcaster,
    WebhookReceiver,
    block_connections,
    deploy_cluster,
    nodes,
    replica_ids,
    report_verdict,
    run_binary,
    unblock_connections,
    wait_until,
)


def start_previous_cli(*arguments: str) -> subprocess.Popen:
    admin_urls = ",".join("http://" + nodes[name]["admin"] for name in replica_ids)
    environment = dict(os.environ, VOKALO_KEYS=f"{ROOT}/keys", VOKALO_ADMIN=admin_urls)
    command = [os.environ["PREVIOUS_BINARY"], *arguments]
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


receiver = WebhookReceiver()
deploy_cluster(directory_settings=receiver.settings)
first = Broadcaster("central-1", "shop").start_sending()
run_binary("sale", "add", "shop", "--id", "spring", "--opens", "1h", "--viewers", 5)
wait_until(lambda: receiver.list_events("shop"), "stream.started")
if not IS_CONTROL:
    block_connections(*((f"origin-{hall}0", name) for hall in "ab" for name in replica_ids))
commands = [start_previous_cli("stream", "end", "shop"), start_previous_cli("sale", "remove", "spring")]
wait_until(lambda: receiver.list_events("shop")[-1][0] == "ended", "stream.ended")
first.close_connection()
second = Broadcaster("central-1", "shop").start_sending()
time.sleep(5.5)
unblock_connections()
outputs = [command.communicate(timeout=40)[0].strip() for command in commands]
time.sleep(3)
faults: list[str] = []
if second.error:
    faults.append(f"one `stream end` ended epoch {first.epoch}, and epoch {second.epoch} that began after stream.ended: {second.error}")
if "not found" in outputs[1]:
    faults.append(f"`sale remove` removed the sale and printed {outputs[1]!r}")
report_verdict(faults, "each command took effect once")
