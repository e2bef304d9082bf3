#!/usr/bin/env python3
"""VW9, AD2: a newcomer to a show that has ended is told so, and is not queued with an estimate by an edge that has capacity.

A newcomer asks for each of 8 shows, 3 s after their end, and follows its retry hints for 15 s.
Trigger: a long tail takes about 40% of the two central relays' links. CONTROL=1 leaves it out."""

import time

from audience import request_stream
from harness import IS_CONTROL, LOW, Seller, report_verdict, run_binary, send_in_background
from long_tail import deploy_sale

edges, _ = deploy_sale(10, 0 if IS_CONTROL else 20)
tickets = {f"show-{index}": None for index in range(8)}
for stream in tickets:
    send_in_background(Seller(edges["edge-2"], stream, stream, (LOW,)), 60)
time.sleep(3)
for stream in tickets:
    run_binary("stream", "end", stream)
time.sleep(3)
deadline = time.time() + 15
while tickets and time.time() < deadline:
    delay_ms = 0
    for stream, ticket in list(tickets.items()):
        refusal = request_stream(edges["edge-3"], stream, {"ticket": ticket}).refusal
        if refusal.get("code") == "queued":
            tickets[stream], delay_ms = refusal["ticket"], max(delay_ms, refusal["retry_after_ms"])
        else:
            print(stream, "is answered with", refusal.get("code"))
            del tickets[stream]
    time.sleep(delay_ms / 1000)
report_verdict([f"the newcomers of {len(tickets)} of 8 ended shows are still queued"] if tickets else [], "no newcomer stayed queued")
