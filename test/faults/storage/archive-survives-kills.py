#!/usr/bin/env python3
"""ST17: sellers broadcast while the halls free their logs into SeaweedFS. Halls and the storage are killed or paused at random, and one
hall loses its disk. Every acknowledged segment must then read back whole from each hall, and again after both have lost their disks.

SEED selects the faults, and FAULT_SECONDS how long they last. CONTROL=1 applies none.
"""

import os
import random
import shutil
import signal
import time

import storage_harness as h

import launcher
import seaweedfs

SELLER_COUNT, FAULT_SECONDS = 12, int(os.environ.get("FAULT_SECONDS", "30"))
generator = random.Random(int(os.environ.get("SEED", "1")))


def apply_fault(fault: str) -> None:
    h.log_step(fault)
    hall = generator.choice(h.ORIGINS)
    if fault == "pause the storage":
        h.processes[seaweedfs.NAME].send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(1, 3))
        h.processes[seaweedfs.NAME].send_signal(signal.SIGCONT)
    elif fault == "kill the storage":
        h.kill_node(seaweedfs.NAME)
        seaweedfs.start_server()
    elif fault == "replace a disk":
        h.wait_until_ready()
        h.kill_node(hall)
        shutil.rmtree(f"{h.ROOT}/{hall}")
        h.start_node(hall)
        h.wait_until_ready()
    else:
        halls = h.ORIGINS if fault == "kill both halls" else [hall]
        for node_id in halls:
            h.kill_node(node_id)
        time.sleep(generator.uniform(0, 2))
        for node_id in halls:
            h.start_node(node_id)


def list_wrong_segments(hall: str) -> list[str]:
    wrong = []
    for seller in sellers:
        payloads, _ = h.export_epoch(hall, seller.stream, seller.epoch)
        if indexes := sorted(index for index in seller.acked if payloads.get(index) != seller.make_payloads(index)):
            wrong.append(f"{hall} lacks {len(indexes)} acknowledged segments of {seller.stream}, from {indexes[0]}")
    return wrong


def check_halls() -> list[str]:
    h.wait_until_ready()
    h.poll_until(lambda: not any(map(list_wrong_segments, h.ORIGINS)), 30, 1)
    return [wrong for hall in h.ORIGINS for wrong in list_wrong_segments(hall)]


seaweedfs.start_server()
launcher.create_keys()
for node_id in h.REPLICAS:
    launcher.define_replica(node_id)
for node_id in h.ORIGINS:
    launcher.define_origin(node_id, node_id[-2], settings=seaweedfs.format_origin_settings("1s"))
relay = h.define_relay("central-0", 500)["public"]
seaweedfs.create_bucket()
launcher.start_cluster()
sellers = [h.Broadcaster(relay, f"shop-{index}", f"seller-{index}").attach() for index in range(SELLER_COUNT)]
threads = [seller.send_in_background(FAULT_SECONDS + 5) for seller in sellers]
h.wait_until(seaweedfs.list_objects, "the first object")

kinds, schedule = ["kill a hall", "kill a hall", "kill both halls", "kill the storage", "pause the storage", "replace a disk"], []
while threads[0].is_alive() and not h.IS_CONTROL:
    schedule = schedule or generator.sample(kinds, len(kinds))
    apply_fault(schedule.pop())
    time.sleep(generator.uniform(1, 4))
for seller, thread in zip(sellers, threads):
    thread.join()
    seller.wait_for_acks()
    seller.send_record(26)

h.wait_until(lambda: not any(h.list_store_files(node_id, "*.log") for node_id in h.ORIGINS), "the halls to free their logs", 90)
faults = check_halls()
for node_id in h.ORIGINS:
    h.kill_node(node_id)
    shutil.rmtree(f"{h.ROOT}/{node_id}")
for node_id in h.ORIGINS:
    h.start_node(node_id)
faults += [f"with new disks, {wrong}" for wrong in check_halls()]
acked_count = sum(len(seller.acked) for seller in sellers)
if acked_count < SELLER_COUNT * FAULT_SECONDS:
    faults.append(f"only {acked_count} segments were acknowledged: {[seller.error for seller in sellers]}")
h.report_verdict(faults, f"each hall read all {acked_count} acknowledged segments from {len(seaweedfs.list_objects())} objects")
