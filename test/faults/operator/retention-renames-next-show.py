#!/usr/bin/env python3
"""The retained recording of a show must stay replayable by its ID after the previous show has expired (ST9, ST14, OP13).

The seller starts the show directly after the end of the previous one. With CONTROL=1 it waits 4 s between them.
Usage: retention-renames-next-show.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import json
import time

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    list_acks,
    list_origins,
    log,
    report_verdict,
    request_replay,
    restart_node,
    start_publisher,
    wait_until,
)


def list_shows() -> dict[int, int]:
    """Returns the show ID of each listed epoch."""
    return {info["broadcast"]["epoch"]: info["show"] for info in json.loads(request_replay("shop", "")[1])["broadcasts"]}


def seal_log_files() -> None:
    for node_id in list_origins():  # a restart seals the log file, which can then expire
        restart_node(node_id)


deploy_cluster(origin_extra=", retention: 8s")
start_publisher("shop", "--clip", "--duration", "3s").wait_for_exit()
time.sleep(4 if IS_CONTROL else 0)
publisher = start_publisher("shop", "--clip")
wait_until(lambda: list_acks(publisher), "ack")
show_id = list_shows()[257]
assert show_id == 2, list_shows()
seal_log_files()
deadline = time.monotonic() + 35
while 1 in list_shows() and time.monotonic() < deadline:
    time.sleep(0.5)
publisher.stop_process()
shows, status = list_shows(), request_replay("shop", f"/show-{show_id}/video.mp4")[0]
log(f"after the expiry of epoch 1: show IDs by epoch {shows}; show-{show_id} gets {status}")
report_verdict(
    [] if status == 200 and shows[257] == show_id else [f"show {show_id} is now listed as show {shows[257]}, and its replay gets {status}"],
    "the show has kept its ID",
)
