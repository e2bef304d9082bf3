#!/usr/bin/env python3
"""A source of the CDN is drained while the other source is nearly full: it can copy the highest rendition, but not all five.
Every viewer at the CDN must keep getting segments, as it does when the other source can copy none (B5, HL13).

The control drains nothing.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until

RENDITIONS = (("64x36", "300k"), ("96x54", "300k"), ("128x72", "300k"), ("160x90", "300k"), ("256x144", "300k"))


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 70, RENDITIONS), options=("--bitrate", "700k,750k,800k,850k,900k"))
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop', 'central-1')}/index.m3u8?pin=1")
    for _ in range(3):
        urls = cluster.join_at_cdn("shop", {"User-Agent": "Lavf/59"})
        time.sleep(1)
    pollers = [PlaylistPoller(url) for url in urls]
    wait_until(lambda: all(len(poller.downloads) > 6 for poller in pollers), "segments of every rendition at the CDN")
    if not IS_CONTROL:
        cluster.run_cli("node", "drain", "edge-1", "--no-wait")
    time.sleep(14)
    print(cluster.run_cli("node", "list").stdout, pollers[0].playlists[-1][1].body[:120])
    ages = [round(time.monotonic() - max(at for at, _, media in poller.downloads if media.status == 200), 1) for poller in pollers]
    return max(ages) < 4, f"seconds since the latest segment, lowest rendition first: {ages}"


run_case(check_playback, relays=(("central-1", 20), ("edge-1", 40), ("edge-2", 4)))
