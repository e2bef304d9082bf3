#!/usr/bin/env python3
"""During a rolling upgrade the encoder (29.97 frames/s) is away, and the CDN's source of 547cd82 gets SIGTERM. The upgraded
source must keep the listed URIs, and stock hls.js must play again when the encoder returns (HL2, HL12, OP6).

In the control both sources are upgraded. Needs PREVIOUS_BINARY and HLS_JS. KEYFRAME_INTERVAL is in frames.
"""

import os
import signal
import time

from browser_harness import Browser
from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, get_file_name, join_stream, parse_playlist, run_case, wait_until

KEYFRAME_INTERVAL = int(os.environ.get("KEYFRAME_INTERVAL", "30"))


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    binary = cluster.binary
    cluster.binary = binary if IS_CONTROL else os.environ["PREVIOUS_BINARY"]
    cluster.add_relay("edge-1", 4)
    cluster.binary = binary
    cluster.add_relay("edge-2", 4)
    cluster.wait_until_ready("edge-1", "edge-2")
    browser = Browser(cluster)
    clip = cluster.encode_clip("clip.mp4", 60, keyframe_interval=KEYFRAME_INTERVAL, options=("-r", "30000/1001"))
    # The namespace has no route, and hls.js does not retry while the browser reports that it is offline.
    browser.pending_scripts.append("Object.defineProperty(navigator, 'onLine', { value: true })")
    publisher = cluster.publish_file("shop", clip)
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8")
    poller = PlaylistPoller(cluster.join_at_cdn("shop")[0])
    cluster.close_viewers()
    wait_until(lambda: len(poller.downloads) > 5, "segments at the CDN")
    if cluster.find_cdn_source() != "edge-1":
        raise RuntimeError("nginx pulls from edge-2, expected edge-1")
    browser.start_playback(playlist_url=poller.url)
    wait_until(lambda: browser.count_recent_frames(5) > 80, "playback")
    publisher.kill()
    time.sleep(7)
    cluster.signal_node("edge-1", signal.SIGTERM)
    time.sleep(3)
    cluster.publish_file("shop", clip)
    time.sleep(18)
    names = {}
    for _, response in poller.playlists:
        for segment in parse_playlist(response):
            names.setdefault(segment.number, set()).add(get_file_name(segment.url))
    changed = {number: sorted(listed) for number, listed in names.items() if len(listed) > 1}
    frame_count = browser.count_recent_frames(3)
    print("hls.js errors:", browser.observations[-1]["errors"])
    return not changed and frame_count > 0, f"frames in the last 3 s: {frame_count}; numbers with several URIs: {changed}"


run_case(check_playback, relays=(("central-1", 8),))
