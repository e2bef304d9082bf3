#!/usr/bin/env python3
"""An HLS session must fail over after a revocation of another node (AC6) and a rotation's steps trust and switch (OP8, HL7).

The playlist's holder is killed once every other node has the step switch. With CONTROL=1 the step trust is repeated instead.
Usage: rotation-switch-invalidates-vouchers.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import signal
import time

from hls_player import HLSPlayer, fetch_url
from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    install_keys,
    list_acks,
    log,
    nodes,
    processes,
    report_verdict,
    restart_node,
    run_command,
    start_publisher,
    stop_node,
    wait_until,
)


def apply_rotation_step(step: str, node_ids: list[str]) -> None:
    run_command("rotate-keys", "keys", step)
    for node_id in node_ids:
        install_keys(node_id, issue=False)
        restart_node(node_id)


def find_holder() -> str:
    return next(node_id for node_id in processes if nodes[node_id].get("public") == player.get_holder_address())


deploy_cluster(("central-1", "central-2", "central-3", "edge-1"))
run_command("node", "drain", "edge-1")
stop_node("edge-1")
time.sleep(2)
publisher = start_publisher("shop", "--clip")
wait_until(lambda: len(list_acks(publisher)) >= 3, "acks")
player = HLSPlayer(nodes["central-1"]["public"], "shop")
run_command("node", "revoke", "edge-1")
time.sleep(6)
apply_rotation_step("trust", list(processes))
time.sleep(2)
apply_rotation_step("trust" if IS_CONTROL else "switch", [node_id for node_id in processes if node_id != find_holder()])
if time.monotonic() - player.segments[-1][0] > 4:
    log("the player stopped before the kill:", player.errors[-1:])
stop_node(find_holder(), signal.SIGKILL)
time.sleep(10)
stall_duration = time.monotonic() - player.segments[-1][0]
statuses = [fetch_url(variant)[0] for variant in player.variants]
report_verdict(
    [f"the player has had no segment for {stall_duration:.0f} s, and its variants answer {statuses}"] if stall_duration > 8 else [],
    f"the player has failed over, and its variants answer {statuses}",
)
