#!/usr/bin/env python3
"""A deletion must stay in force when upgraded origins are rolled back to 5e76e0c (RELEASED_BINARY) and upgraded again (OP6, ST10, ST12).

10,050 later deletions make replicas of 547cd82 (PREVIOUS_BINARY) prune it, which are upgraded before the rollback.
With CONTROL=1 the origins restart without a rollback.
Usage: origin-rollback-forgets-deletions.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import concurrent.futures
import json
import os
import shutil
import time

from operator_harness import (
    ADMIN_ADDRESSES,
    BINARY,
    IS_CONTROL,
    RELEASED_BINARY,
    REPLICAS,
    ROOT,
    deploy_cluster,
    export_epoch,
    get_data_directory,
    get_output,
    install_keys,
    list_origins,
    log,
    nodes,
    report_verdict,
    request_replay,
    restart_node,
    run_command,
    send_request,
    start_node,
    start_publisher,
    stop_node,
    take_snapshot,
    wait_until,
)


def delete_other_stream(index: int) -> None:
    path = f"/v1/streams/other-{index}"
    wait_until(lambda: send_request(nodes["central-1"]["public"], "POST", path + "/ingest?pin=1", publish_token)[0] == 200, "grant")
    wait_until(lambda: send_request(ADMIN_ADDRESSES[index % 3], "DELETE", path + "/recordings", admin_token)[0] == 200, "deletion")


def install_release(node_ids: list[str], binary: str) -> None:
    for node_id in node_ids:
        nodes[node_id]["binary"] = binary
        install_keys(node_id, is_shared=binary == RELEASED_BINARY)
        restart_node(node_id)


if not RELEASED_BINARY:
    raise RuntimeError("RELEASED_BINARY must name the binary of 5e76e0c")
deploy_cluster(binary=RELEASED_BINARY)
admin_token, publish_token = get_output("token", "admin"), get_output("token", "publish", "*")
start_publisher("shop", "--clip", "--duration", "3s").wait_for_exit()
take_snapshot("origin-a0", f"{ROOT}/backup")
origin_ids = list_origins()
install_release([*REPLICAS], os.path.abspath(os.environ["PREVIOUS_BINARY"]))
install_release(origin_ids, BINARY)
run_command("stream", "delete-recordings", "shop", "--yes")
with concurrent.futures.ThreadPoolExecutor(300) as pool:
    list(pool.map(delete_other_stream, range(10_050)))
wait_until(lambda: run_command("stream", "deletion", "shop", check=False).returncode, "pruning of the first deletion")
install_release([*REPLICAS], BINARY)
time.sleep(3)
log("rolling back")
install_release(origin_ids[::-1], BINARY if IS_CONTROL else RELEASED_BINARY)
delete_other_stream(10_050)
time.sleep(2)
install_release(origin_ids, BINARY)
faults = []
status, body = request_replay("shop", "")
if status == 200 and json.loads(body)["broadcasts"]:
    faults.append(f"the deleted broadcast is listed again, and export answers {export_epoch('origin-a0', 'shop', 1)[1][0][2]}")
stop_node("origin-a0", erase_disk=True)
shutil.copytree(f"{ROOT}/backup", get_data_directory("origin-a0"))
start_node("origin-a0")
time.sleep(6)
status, body = request_replay("shop", "/1/video.mp4")
if status == 200:
    faults.append(f"after hall a is restored from a backup, replay serves {len(body)} bytes of the deleted recording")
report_verdict(faults, f"replay answers {status}")
