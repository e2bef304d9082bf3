#!/usr/bin/env python3
"""The operator drains the CDN's source relay, and 1 s later its other source. One of them must keep serving the CDN's audience
(B5, HL13). It is a race with the first relay's probe, so there are several streams, whose players reload at different phases.

The control waits 6 s between the drains.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until

STREAM_COUNT = 8


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    clip, streams = cluster.encode_clip("clip.mp4", 80, (("160x90", "60k"),)), [f"shop-{index}" for index in range(STREAM_COUNT)]
    for stream in streams:
        cluster.publish_file(stream, clip)
    cluster.start_cdn()
    for stream in streams:
        join_stream(f"{cluster.get_stream_url(stream, 'central-1')}/index.m3u8?pin=1")
    pollers = {stream: PlaylistPoller(cluster.join_at_cdn(stream, {"User-Agent": "Lavf/59"})[0], interval_seconds=1) for stream in streams}
    cluster.close_viewers()
    wait_until(lambda: all(len(poller.downloads) > 8 for poller in pollers.values()), "segments at the CDN")
    cluster.run_cli("node", "drain", "edge-1", "--no-wait")
    time.sleep(6 if IS_CONTROL else 1)
    cluster.run_cli("node", "drain", "edge-2", "--no-wait")
    time.sleep(12)
    print(cluster.run_cli("node", "list").stdout)
    stopped_streams = [
        stream
        for stream, poller in pollers.items()
        if not any(response.status == 200 and at > time.monotonic() - 4 for at, _, response in poller.downloads)
    ]
    return not stopped_streams, f"{len(stopped_streams)} of {STREAM_COUNT} streams got no segment at the CDN in the last 4 s"


run_case(check_playback, relays=(("central-1", 12), ("edge-1", 8), ("edge-2", 8)))
