#!/usr/bin/env python3
"""AC10, AC13: an HTTPS relay with RSA, a data limit of 192 MB and two busy cores gets 2,000 joins a second.

It must not exit, nor close any of its up to 1,000 admitted viewers. CONTROL=1 leaves the flood out.
"""

import asyncio
import contextlib
import multiprocessing
import os
import resource
import ssl
import time

from access_harness import (
    IS_CONTROL,
    ROOT,
    Broadcaster,
    admit_viewer,
    deploy_cluster,
    get_memory_mib,
    issue_token,
    list_exited_nodes,
    read_log,
    report_verdict,
    start_process,
)

VIEWER_COUNT, JOINS_PER_SECOND, FLOOD_SECONDS, FLOOD_PROCESS_COUNT, BUSY_LOOP_COUNT = 1000, 2000, 16, 2, 8
DATA_LIMIT_BYTES = 192_000_000
# The relay queues the viewers that its data limit cannot hold.
MIN_ADMITTED_COUNT = 500


async def watch_stream(read_times: dict[int, float], viewer_index: int) -> None:
    """Joins once, and keeps the time of the latest media in read_times."""
    host, port = address.split(":")
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(host, int(port), ssl=tls_context)
        with contextlib.closing(writer):
            writer.write(f"GET /v1/streams/sale/live?pin=1 HTTP/1.1\r\nHost: {address}\r\n\r\n".encode())
            is_admitted = b" 200 " in await reader.readline()
            while is_admitted and await reader.read(1 << 18):
                read_times[viewer_index] = time.monotonic()


async def send_joins(rate: float) -> None:
    start_time, tasks = time.monotonic(), []
    while (elapsed := time.monotonic() - start_time) < FLOOD_SECONDS:
        tasks += [asyncio.create_task(watch_stream({}, 0)) for _ in range(int(elapsed * rate) - len(tasks))]
        await asyncio.sleep(0.005)
    os._exit(0)


async def run_case() -> None:
    read_times, tasks, deadline = {}, [], time.monotonic() + 20
    while len(read_times) < VIEWER_COUNT and time.monotonic() < deadline:
        if sum(not task.done() for task in tasks) < VIEWER_COUNT:
            tasks.append(asyncio.create_task(watch_stream(read_times, len(tasks))))
        await asyncio.sleep(0.005)
    if len(read_times) < MIN_ADMITTED_COUNT:
        report_verdict([f"{len(read_times)} viewers were admitted, expected at least {MIN_ADMITTED_COUNT}"], "")
    for index in range(BUSY_LOOP_COUNT):
        start_process(f"busy-{index}", [*RELAY_AFFINITY, "sh", "-c", "while :; do :; done"])
    flood_start.set()
    peak_mib = 0
    for _ in range(FLOOD_SECONDS + 6):
        await asyncio.sleep(1)
        if list_exited_nodes():
            cause = [line for line in read_log(RELAY).splitlines() if not line.startswith("time=")][:1]
            report_verdict([f"{list_exited_nodes()} exited after {peak_mib} MiB of data: {cause}"], "")
        peak_mib = max(peak_mib, get_memory_mib(RELAY, "VmData"))
    lost_count = sum(time.monotonic() - read_time > 4 for read_time in read_times.values())
    summary = f"{lost_count} of {len(read_times)} viewers have no media; the relay's data peaked at {peak_mib} MiB"
    report_verdict([summary] if lost_count else [], summary)


def run_flood() -> None:
    # The flood may share the relay's cores, and must keep its rate there.
    os.nice(-10)
    if flood_start.wait(timeout=40):
        asyncio.run(send_joins(JOINS_PER_SECOND / FLOOD_PROCESS_COUNT))
    os._exit(0)


RELAY = "central-0"
RELAY_AFFINITY = ("taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:2])))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
prefix = (*RELAY_AFFINITY, "prlimit", f"--data={DATA_LIMIT_BYTES}")
address, _ = deploy_cluster(relay_mbps=10_000, has_tls=True, relay_prefix=prefix, key_arguments=("rsa:2048",))
tls_context = ssl.create_default_context(cafile=f"{ROOT}/tls.pem")
flood_start = multiprocessing.Event()
for _ in range(0 if IS_CONTROL else FLOOD_PROCESS_COUNT):
    multiprocessing.Process(target=run_flood).start()
Broadcaster(address, "sale", issue_token("publish", "sale")).start_sending()
admit_viewer(address, "sale").close()
asyncio.run(run_case())
