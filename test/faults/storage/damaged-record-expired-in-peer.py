#!/usr/bin/env python3
"""ST8, ST9: a segment that retention has deleted in one hall is "gone", and no loss, if the other hall's copy is damaged.

Hall a's copy is damaged after hall b's has expired, and hall b then gets a new disk. With CONTROL=1 the copy is intact.
"""

import signal

import storage_harness as h

broadcaster = h.Broadcaster(h.deploy_cluster()[0], "shop", "first").record_and_end(2)


def list_answers(node_id: str) -> list[str]:
    return [answer for first, _, answer in h.export_epoch(node_id, "shop", broadcaster.epoch)[1] if first == 0]


h.write_origin_config(h.ORIGIN_B, retention="1s")
h.restart_origin(h.ORIGIN_B)
h.wait_until(lambda: list_answers(h.ORIGIN_B) == ["gone"], "expiry")
h.kill_node(h.ORIGIN_A, signal.SIGTERM)
if not h.IS_CONTROL:
    with open(h.list_store_files(h.ORIGIN_A, "*.log")[0], "r+b") as log:
        log.seek(log.read().index(broadcaster.make_payloads(0)[0]))
        log.write(b"damage")
h.start_node(h.ORIGIN_A)
h.wait_until_ready()
h.poll_until(lambda: list_answers(h.ORIGIN_A) != ["unknown"], 5)
h.write_origin_config(h.ORIGIN_B)
h.restart_origin(h.ORIGIN_B, erase_disk=True)
faults = [f"{node_id} answers unknown for the expired segment" for node_id in h.ORIGINS if list_answers(node_id) == ["unknown"]]
h.report_verdict(faults, "no hall reports a loss")
