#!/usr/bin/env python3
"""AD2: a queued refusal has an estimate, and a retry changes it by at most 30% and two hints.

Trigger: a newcomer to a full edge is queued once while that edge is cut off from its upstreams for 3 s. CONTROL=1 omits the cut.
If a viewer leaves that edge and the newcomer is admitted, it stays attached, and another newcomer follows."""

import contextlib
import subprocess
import threading
import time
from typing import Any

from audience import Response, fill_cluster, request_stream
from harness import HIGH, IS_CONTROL, Seller, deploy_cluster, nodes, report_verdict, send_in_background


def cut_upstreams(duration: float) -> None:
    ports = ", ".join(node["address"].split(":")[1] for node_id, node in nodes.items() if node_id.startswith(("central", "origin")))
    subprocess.run(
        [
            "nft",
            "add table inet cut; add chain inet cut input { type filter hook input priority 0; }; "
            f"add rule inet cut input tcp dport {{ {ports} }} drop; add rule inet cut input tcp sport {{ {ports} }} drop",
        ],
        check=True,
    )
    time.sleep(duration)
    subprocess.run(["nft", "delete table inet cut"], check=True)


def discard_body(response: Response) -> None:
    with contextlib.suppress(OSError):
        while response.reader.read1():
            pass


addresses = deploy_cluster(("central-0", "central-1", "edge-0", "edge-1"), 12)
send_in_background(Seller(addresses[0], "shop", "first", (HIGH,)), 120)
viewers = fill_cluster(addresses, ["shop"])
if not IS_CONTROL:
    threading.Timer(3, cut_upstreams, [3]).start()
faults: list[str] = []
previous: dict[str, Any] = {}
was_admitted = was_queued_in_cut = False
start_time = time.time()
while time.time() - start_time < 22:
    response = request_stream(addresses[2], "shop", {"pin": 1, "ticket": previous.get("ticket")})
    refusal = response.refusal
    if response.status == 200:
        print(f"{time.time() - start_time:4.1f} s: admitted")
        threading.Thread(target=discard_body, args=[response], daemon=True).start()
        was_admitted, previous = True, {}
    if refusal.get("code") == "queued":
        was_queued_in_cut |= 3 < time.time() - start_time < 6
        estimate, previous_estimate = refusal.get("estimated_wait_ms", 0), previous.get("estimated_wait_ms", 0)
        print(f"{time.time() - start_time:4.1f} s: retry_after_ms {refusal['retry_after_ms']}, estimated_wait_ms {estimate}")
        if not estimate:
            faults.append("a queued refusal has no estimated_wait_ms")
        elif previous and estimate > 1.3 * previous_estimate + 2 * refusal["retry_after_ms"] + 1000:
            faults.append(f"a retry raised estimated_wait_ms from {previous_estimate} to {estimate}")
        previous = refusal
    time.sleep(refusal.get("retry_after_ms", 500) / 1000)
if was_admitted and not was_queued_in_cut and not faults:
    raise RuntimeError("the edge was not full: it admitted a newcomer, and queued none during the cut")
report_verdict(list(dict.fromkeys(faults)), "every estimate was within 30% and two hints of the previous one")
