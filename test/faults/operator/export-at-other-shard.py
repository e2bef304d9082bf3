#!/usr/bin/env python3
"""`vokalo export` at an origin of another shard must not answer not_yet ("never acknowledged") for acked segments.

With CONTROL=1 the cluster has one shard.
Usage: export-at-other-shard.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    list_acks,
    list_origins,
    nodes,
    report_verdict,
    run_command,
    start_publisher,
)

deploy_cluster(shard_count=1 if IS_CONTROL else 2)
epoch = list_acks(start_publisher("shop", "--duration", "2s").wait_for_exit())[0][0]
faults, export_count = [], 0
for node_id in list_origins():
    result = run_command("export", "shop", "--epoch", epoch, "--origin", nodes[node_id]["address"], check=False)
    if result.stdout and result.returncode == 0:
        export_count += 1
    elif result.returncode == 0 or b"belongs to shard" not in result.stderr:
        faults.append(f"{node_id} exits with {result.returncode}: {result.stderr.decode().strip()}")
if export_count != 2:
    faults.append(f"{export_count} origins export the broadcast, expected 2")
report_verdict(faults, "each origin exports the broadcast or names its shard")
