#!/usr/bin/env python3
"""HL1: media sequence numbers rise by exactly one across a reconnect, also if the returning encoder had to wait for its epoch.

A POST encoder loses its connection and reconnects 1 s later, while the directory is down for WAIT_SECONDS (10).
CONTROL=1: it reconnects only once the directory is back. BROWSER=1 also prints what stock hls.js shows; that needs HLS_JS.
"""

import os
import subprocess
import time

from browser_harness import Browser
from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case

WAIT_SECONDS = float(os.environ.get("WAIT_SECONDS", 10))
FRAGMENTED = ["-f", "mp4", "-movflags", "+cmaf+frag_keyframe+empty_moov", "-frag_duration", "200000", "-send_expect_100", "1"]


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 70)
    post_url = f"{cluster.get_stream_url('shop', 'central-1')}/fmp4?token={cluster.create_token('publish', 'shop')}"
    entry_url = f"{cluster.get_stream_url('shop')}/index.m3u8"
    browser = Browser(cluster) if os.environ.get("BROWSER") == "1" else None

    def start_encoder() -> subprocess.Popen:
        return cluster.start_process(["ffmpeg", "-v", "error", "-re", "-i", clip, "-c", "copy", *FRAGMENTED, post_url], "encoder")

    encoder = start_encoder()
    cluster.run_cli("watch", "shop", "--relay", cluster.nodes["central-1"]["url"], "--count", 3)
    poller = PlaylistPoller(join_stream(entry_url)[0])
    if browser:
        browser.start_playback(playlist_url=entry_url)
    time.sleep(4)
    cluster.kill_node("directory-1")
    encoder.kill()
    time.sleep(1)
    if not IS_CONTROL:
        start_encoder()
    time.sleep(WAIT_SECONDS)
    cluster.start_node("directory-1")
    if IS_CONTROL:
        cluster.wait_until_ready("directory-1")
        start_encoder()
    time.sleep(20 if browser else 10)
    poller.stop_polling()
    if browser:
        counts = [observation["frame_count"] for observation in browser.observations[::4]]
        print("hls.js, frames in each second:", *(after - before for before, after in zip(counts, counts[1:])), browser.observations[-1])
    segments = [segment for _, segment, _ in poller.downloads]
    if segments[-1].discontinuity == segments[0].discontinuity:
        raise RuntimeError("the second connection's segments were never listed")
    steps = [after.number - before.number for before, after in zip(segments, segments[1:]) if after.number != before.number + 1]
    statuses = [response.status for _, response in poller.playlists if response.status != 200]
    return not steps, f"steps of the media sequence number other than 1: {steps}; statuses of the playlist other than 200: {statuses}"


run_case(check_numbers)
