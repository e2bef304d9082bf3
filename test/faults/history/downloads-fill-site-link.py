#!/usr/bin/env python3
"""Five edges pull 11 Mbit/s of live copies through an undeclared site link of 30 Mbit/s. One client at each edge downloads a recording in a loop.
No live viewer may miss a segment or be queued (ST15). The control has no downloads.
With RECORDING_SECONDS=40 the file is too large for the edges' caches, so every download crosses the link.
"""

import contextlib
import http.client
import os
import subprocess
import tempfile
import threading
import time
import urllib.request

from audience import ResumingViewer
from harness import IS_CONTROL, Seller, report_verdict, run_binary, send_in_background, tokens, wait_until
from site_link import deploy_behind_site_link

STREAM_COUNT, RECORDING_SECONDS = 8, int(os.environ.get("RECORDING_SECONDS", "20"))


def publish_recording(relay: str, path: str) -> None:
    run_binary("publish", "old", "--relay", f"http://{relay}", "--token", tokens["publish"], "--pin", "--input", path, check=False)


def download_forever(edge: str) -> None:
    url = f"http://{edge}/v1/streams/old/broadcasts/1/video.mp4?token={tokens['replay']}"
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException), urllib.request.urlopen(url, timeout=20) as response:
            while chunk := response.read(65536):
                downloaded_sizes.append(len(chunk))
            continue
        time.sleep(1)


downloaded_sizes: list[int] = []
centrals, edges = deploy_behind_site_link(5)
with tempfile.NamedTemporaryFile(suffix=".mp4") as video:
    encoding = "-v error -y -f lavfi -i testsrc2=size=640x360:rate=30,noise=alls=30:allf=t -c:v libx264 -preset ultrafast -g 30"
    encoding += f" -t {RECORDING_SECONDS}"
    subprocess.run(["ffmpeg", *encoding.split(), "-b:v", "8M", "-maxrate", "8M", "-bufsize", "4M", video.name], check=True)
    threading.Thread(target=publish_recording, args=(centrals[0], video.name), daemon=True).start()
    for index in range(STREAM_COUNT):
        send_in_background(Seller(centrals[index % 3], f"shop-{index}", "first", (("source", 250000),)), 100)
        time.sleep(1 / STREAM_COUNT)
    time.sleep(3)
viewers = [ResumingViewer([edge], f"shop-{index}", pin=1) for edge in edges for index in range(STREAM_COUNT)]
wait_until(lambda: all(viewer.cursor for viewer in viewers), "segments")
subprocess.run(["tc", "qdisc", "add", "dev", "outer", "root", "tbf", "rate", "30mbit", "burst", "32k", "latency", "50ms"], check=True)
time.sleep(RECORDING_SECONDS)
with urllib.request.urlopen(f"http://{edges[0]}/v1/streams/old/broadcasts/1/index.m3u8?token={tokens['replay']}", timeout=20) as playlist:
    print(f"the recording has {playlist.read().count(b'.m4s')} segments")
for edge in [] if IS_CONTROL else edges:
    threading.Thread(target=download_forever, args=(edge,), daemon=True).start()
time.sleep(30)
missed_count, queued_count = sum(viewer.missed_count for viewer in viewers), sum(viewer.queued_resume_count > 0 for viewer in viewers)
problems = [f"{missed_count} misses, {queued_count} of {len(viewers)} live viewers queued"] if missed_count or queued_count else []
print(f"the downloads got {sum(downloaded_sizes) * 8 / 30e6:.1f} Mbit/s")
report_verdict(problems, "no miss")
