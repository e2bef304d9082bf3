#!/usr/bin/env python3
"""A full cluster has more streams than the CDN's two source relays can copy. A newcomer must either be queued with a hint,
or be sent to a CDN that serves its stream (HL13, B4).

The control has one stream. STREAM_COUNT sets their number.
"""

import os
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, join_stream, list_variant_urls, run_case


def check_overflow(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 80)
    streams = [f"shop-{index}" for index in range(1 if IS_CONTROL else int(os.environ.get("STREAM_COUNT", "16")))]
    for stream in streams:
        cluster.publish_file(stream, clip)
    cluster.start_cdn()
    for stream in streams:
        join_stream(f"{cluster.get_stream_url(stream, 'central-1')}/index.m3u8")
    time.sleep(6)
    for _ in range(3):
        cluster.join_at_cdn(streams[0])
        time.sleep(1)
    pollers = {}
    for stream in streams:
        response = fetch_url(f"{cluster.get_stream_url(stream)}/index.m3u8")
        if response.status == 200:
            pollers[stream] = PlaylistPoller(list_variant_urls(response)[0], interval_seconds=1)
    time.sleep(20)
    at_cdn = {stream: poller for stream, poller in pollers.items() if poller.url.startswith(cluster.cdn_url)}
    unserved = [stream for stream, poller in at_cdn.items() if not any(response.status == 200 for _, _, response in poller.downloads)]
    print(cluster.run_cli("node", "list").stdout)
    for stream in unserved[:1]:
        print(at_cdn[stream].playlists[-1][1].body.decode())
    return not unserved, f"{len(unserved)} of {len(at_cdn)} viewers that were sent to the CDN got no segment in 20 s"


run_case(check_overflow, relays=(("central-1", 40), *((f"edge-{index}", 12) for index in range(1, 11))))
