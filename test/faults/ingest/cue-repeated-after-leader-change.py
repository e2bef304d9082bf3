#!/usr/bin/env python3
"""A backend's retry of a cue, with the same JSON and no request ID, must not store a second cue.

The leader stops between the request and its immediate retry. CONTROL=1 keeps the leader.
"""

import time

from ingest_harness import (
    IS_CONTROL,
    call_admin,
    deploy_cluster,
    export_segments,
    find_leader,
    list_cues,
    processes,
    read_log,
    report_verdict,
    start_publish,
    wait_until,
)


def post_cue() -> dict:
    return wait_until(lambda: call_admin("/v1/streams/shop/cues", "POST", '{"product":1}'), "answer to the cue")


deploy_cluster()
start_publish("shop", "--clip")
wait_until(lambda: read_log("shop").count("acked") >= 6, "six acks")
leader = processes[find_leader()]
first_answer, start_time = post_cue(), time.monotonic()
if not IS_CONTROL:
    leader.terminate()
    leader.wait()
print(f"answers: {first_answer}, and {post_cue()} after {time.monotonic() - start_time:.1f} s")
time.sleep(4)
cue_ids = sorted({cue_id for segment in export_segments("shop") for cue_id, _ in list_cues(segment.payload)})
report_verdict([f"one cue is stored with the IDs {cue_ids}"] * (len(cue_ids) != 1), "the cue is stored with one ID")
