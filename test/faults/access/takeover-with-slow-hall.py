#!/usr/bin/env python3
"""B2, HL1: one hall is paused as a takeover at another bitrate begins, shortly before a segment ends. Its `first_number` must
be above the number of every segment that viewers got from the replaced publisher.

CONTROL=1 pauses no hall.
"""

import json
import re
import signal
import time

from access_harness import IS_CONTROL, deploy_cluster, issue_token, processes, report_verdict, request_grant, send_request
from fmp4_harness import NumberedPublisher

FIRST_NUMBER = 1000
PHASE_SECONDS = 0.62  # within a segment, at which the takeover begins

first_address, second_address = deploy_cluster()
faults = []
for index, hall in enumerate("abab"):
    stream = f"shop-{index // 2}{hall}"
    token = issue_token("publish", stream)
    replaced = NumberedPublisher(first_address, stream, token)
    replaced.start_numbering(FIRST_NUMBER)
    time.sleep(4)
    entry = send_request(first_address, "GET", f"/v1/streams/{stream}/index.m3u8?pin=1")[1].decode()
    playlist_path = re.search(r"(?m)^http://[^/]+(.*)$", entry)[1]
    send_request(first_address, "GET", playlist_path)
    grant = json.loads(request_grant(second_address, stream, token)[1])
    time.sleep((replaced.start_time + PHASE_SECONDS - time.time()) % 1)
    if not IS_CONTROL:
        processes[f"origin-{hall}"].send_signal(signal.SIGSTOP)
    started_at = time.monotonic()
    told_number = NumberedPublisher(second_address, stream, token, grant, bitrate=32000).session["first_number"]
    delay_seconds = time.monotonic() - started_at
    processes[f"origin-{hall}"].send_signal(signal.SIGCONT)
    time.sleep(2)
    playlist = send_request(first_address, "GET", playlist_path)[1].decode()
    last_number = FIRST_NUMBER + max(int(sequence) % 2**32 for sequence in re.findall(r"(?m)^(\d+)\.m4s$", playlist))
    print(f"admitted after {delay_seconds:.2f} s with first_number {told_number}; the replaced publisher's last is {last_number}")
    if told_number <= last_number:
        faults.append(f"{stream}: number {told_number} names two segments")
report_verdict(faults, "each takeover continues the numbers")
