#!/usr/bin/env python3
"""B4, B10: newcomers are queued only under overload. A process at nice 19 takes no CPU time that a relay needs.

Six edges share one core, and viewers are added until the relays use 42% of it. Then 20 more viewers and a seller join.
Trigger: a busy loop at nice 19 starts on that core before them. CONTROL=1 leaves it out. The case needs two cores.
TRIGGER=cgroup runs the loop in a cgroup of the lowest weight instead."""

import atexit
import os
import pathlib
import select
import socket
import subprocess
import sys
import threading
import time

from audience import QueuedSeller, ResumingViewer, request_stream, start_relay
from harness import IS_CONTROL, LOW, Seller, deploy_cluster, processes, report_verdict, send_in_background

BITRATE = 8_000_000
TARGET_USAGE = 0.42
poller = select.epoll()
connections: dict[int, socket.socket] = {}
received_size = 0


def discard_media() -> None:
    global received_size
    buffer = bytearray(1 << 22)
    while True:
        for descriptor, _ in poller.poll():
            size = connections[descriptor].recv_into(buffer, 0, socket.MSG_TRUNC)
            received_size += size
            if not size:
                poller.unregister(descriptor)


def get_relay_cpu_time() -> float:
    total = 0
    for node_id in relay_ids:
        with open(f"/proc/{processes[node_id].pid}/stat") as stat:
            total += sum(map(int, stat.read().split()[13:15]))
    return total / os.sysconf("SC_CLK_TCK")


def get_idle_time() -> float:
    with open("/proc/stat") as stat:
        fields = next(line for line in stat if line.startswith(f"cpu{relay_core} ")).split()
    return int(fields[4]) / os.sysconf("SC_CLK_TCK")


def start_batch_job() -> None:
    has_cgroup = os.environ.get("TRIGGER") == "cgroup"
    niceness = "0" if has_cgroup else "19"
    batch_job = subprocess.Popen(["taskset", "-c", str(relay_core), "nice", "-n", niceness, sys.executable, "-c", "while True: pass"])
    if has_cgroup:
        is_version1 = os.path.exists("/sys/fs/cgroup/cpu/cpu.shares")
        directory = pathlib.Path("/sys/fs/cgroup", "cpu" if is_version1 else "", f"vokalo-batch-{os.getpid()}")
        directory.mkdir()
        atexit.register(directory.rmdir)
    atexit.register(lambda: (batch_job.kill(), batch_job.wait()))
    if has_cgroup:
        (directory / ("cpu.shares" if is_version1 else "cpu.weight")).write_text("2")
        (directory / "cgroup.procs").write_text(str(batch_job.pid))


def measure_usage(duration: float) -> float:
    idle_time = get_idle_time()
    cpu_time, size = get_relay_cpu_time(), received_size
    time.sleep(duration)
    usage = (get_relay_cpu_time() - cpu_time) / duration
    goodput = (received_size - size) * 8 / duration / BITRATE / len(connections)
    print(
        f"{len(connections)} viewers, goodput {goodput:.2f}, the relays use {usage:.0%} of their core, {(get_idle_time() - idle_time) / duration:.0%} is idle",
        flush=True,
    )
    return usage


relay_core, *other_cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, other_cores)
gateway_address, _ = deploy_cluster(relay_mbps=400)
relay_ids = [f"edge-{index}" for index in range(6)]
os.sched_setaffinity(0, [relay_core])
addresses = [start_relay(node_id, 100_000) for node_id in relay_ids]
os.sched_setaffinity(0, other_cores)
send_in_background(Seller(gateway_address, "sale", "sale", (("source", BITRATE),)), 300)
threading.Thread(target=discard_media, daemon=True).start()
time.sleep(2)
added_count, deadline = 100, time.time() + 45
while True:
    for index in range(added_count):
        response = request_stream(addresses[index % len(addresses)], "sale", {"pin": 1})
        if response.status == 200:
            response.connection.setblocking(True)
            connections[response.connection.fileno()] = response.connection
            poller.register(response.connection, select.EPOLLIN)
        time.sleep(0.005)
    time.sleep(1)
    usage = measure_usage(2)
    if usage >= TARGET_USAGE:
        break
    if time.time() > deadline:
        raise RuntimeError(f"the relays use {usage:.0%} of their core, expected {TARGET_USAGE:.0%}")
    added_count = max(10, min(300, int(len(connections) * (TARGET_USAGE / usage - 1))))
time.sleep(4)
if not IS_CONTROL:
    start_batch_job()
measure_usage(4)
newcomers = [ResumingViewer(addresses, "sale", pin=1) for _ in range(20)]
seller = QueuedSeller(addresses[0], "other", (LOW,))
measure_usage(15)
queued_count = sum(not viewer.admission_time for viewer in newcomers)
faults = [f"{queued_count} of 20 newcomers are still queued after 15 s"] if queued_count else []
if not seller.admission_time:
    faults.append(f"a seller of 64 kbit/s is still queued: {seller.refusal.get('message')}")
report_verdict(faults, "all newcomers and the seller were admitted")
