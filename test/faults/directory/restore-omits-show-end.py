#!/usr/bin/env python3
"""A show that ends while the directory's disks are lost must get `stream.ended` after the restore (OP13, OP14).

With CONTROL=1 the show ends after the restore.
Usage: restore-omits-show-end.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import shutil

from harness import (
    IS_CONTROL,
    ROOT,
    Broadcaster,
    WebhookReceiver,
    deploy_cluster,
    get_status,
    kill_process,
    nodes,
    replica_ids,
    report_verdict,
    run_binary,
    start_process,
    wait_until,
)

receiver = WebhookReceiver()
deploy_cluster(directory_settings=receiver.settings)
broadcaster = Broadcaster("central-1", "shop").start_sending()
wait_until(lambda: receiver.list_events("shop"), "stream.started")
for name in replica_ids:
    kill_process(name)
    shutil.rmtree(f"{ROOT}/{name}")
if not IS_CONTROL:
    broadcaster.end_broadcast()
run_binary("checkpoint", "--origins", ",".join(nodes[f"origin-{hall}0"]["address"] for hall in "ab"), "--output", "checkpoint.json")
for name in replica_ids:
    run_binary("directory", "--config", f"{name}.yaml", "--restore", "checkpoint.json")
    start_process(name)
wait_until(lambda: get_status()["ready"], "ready status")
if IS_CONTROL:
    broadcaster.end_broadcast()
has_ended = wait_until(lambda: receiver.list_events("shop")[-1][0] == "ended", "stream.ended", 45, False)
report_verdict([] if has_ended else [f"the last event is {receiver.list_events('shop')[-1]}"], "the show got stream.ended")
