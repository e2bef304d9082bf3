#!/usr/bin/env python3
"""A broadcast that starts after its stream's show has timed out must be a new show, also if a hall has just returned (OP13).

Hall a of twelve shards is paused, and 32 publishers are killed. The hall continues after stream.ended (timeout), and the sellers
start again 5 s later. Each origin shows the bug in about one of four runs. With CONTROL=1 there is no pause.
Usage: returning-hall-merges-shows.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import json
import signal
import time

from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    list_origins,
    processes,
    report_verdict,
    request_replay,
    start_publisher,
    wait_until,
)
from webhook_receiver import enable_webhooks, list_events

STREAMS: list[str] = [f"shop-{number}" for number in range(32)]


def signal_hall(signal_number: int) -> None:
    for node_id in list_origins():
        if node_id.startswith("origin-a") and not IS_CONTROL:
            processes[node_id].send_signal(signal_number)
            time.sleep(0.2)  # gives each origin another phase of its stream reports


deploy_cluster(shard_count=12)
enable_webhooks()
publishers = [start_publisher(stream, "--kbps", "50,100,150") for stream in STREAMS]
wait_until(lambda: all(list_events(stream, "stream.started") for stream in STREAMS), "stream.started")
time.sleep(3)
signal_hall(signal.SIGSTOP)
for publisher in publishers:
    publisher.process.kill()
wait_until(lambda: all(list_events(stream, "stream.ended") for stream in STREAMS), "stream.ended", timeout=60)
time.sleep(3)
signal_hall(signal.SIGCONT)
time.sleep(5)
restarted_count = sum(len(list_events(stream, "stream.started")) > 1 for stream in STREAMS)
faults = [f"{restarted_count} ended shows got another stream.started with no broadcaster"] if restarted_count else []
for publisher in [start_publisher(stream, "--kbps", "50,100,150", "--duration", "3s") for stream in STREAMS]:
    publisher.wait_for_exit()
shows = {stream: [broadcast["show"] for broadcast in json.loads(request_replay(stream, "")[1])["broadcasts"]] for stream in STREAMS}
if any(len(show_ids) != 2 for show_ids in shows.values()):
    raise RuntimeError(f"expected two broadcasts of each stream, got the shows {shows}")
merged_count = sum(len(set(show_ids)) == 1 for show_ids in shows.values())
if merged_count:
    faults.append(f"{merged_count} of {len(STREAMS)} new broadcasts are recorded under the show that had ended")
report_verdict(faults, "every new broadcast is a new show")
