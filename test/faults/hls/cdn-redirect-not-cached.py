#!/usr/bin/env python3
"""The encoder returns at another resolution, and reconnects once more. Later the CDN's source relay is killed.
The CDN's viewers must download each segment within 4 s, and the cache must absorb their playlist requests (HL13, B7).

The control keeps the resolution. VIEWER_COUNT sets the number of players.
"""

import collections
import os
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case

MEASURED_SECONDS = 20


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    first_clip = cluster.encode_clip("first.mp4", 60)
    second_clip = first_clip if IS_CONTROL else cluster.encode_clip("second.mp4", 60, (("256x144", "250k"),))
    cluster.start_cdn()
    publisher = cluster.publish_file("shop", first_clip)
    join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8")
    url = cluster.join_at_cdn("shop")[0]
    cluster.close_viewers()
    pollers, viewer_count = [], int(os.environ.get("VIEWER_COUNT", "40"))
    for _ in range(viewer_count):
        pollers.append(PlaylistPoller(url, interval_seconds=1))
        time.sleep(1 / viewer_count)
    for _ in range(2):
        time.sleep(6)
        publisher.kill()
        publisher = cluster.publish_file("shop", second_clip)
    time.sleep(8)
    cluster.kill_node(cluster.find_cdn_source())
    time.sleep(4)
    started_at, started_at_unix = time.monotonic(), time.time()
    time.sleep(MEASURED_SECONDS)
    rows = [line.split() for line in (cluster.directory / "nginx/access.log").read_text().splitlines()]
    counts = collections.Counter((row[1], row[2]) for row in rows if float(row[0]) > started_at_unix and row[3].endswith(".m3u8"))
    print("playlist requests at the CDN by (status, cache status):", dict(counts))
    pull_rate = sum(count for (_, cache_status), count in counts.items() if cache_status in ("MISS", "EXPIRED")) / MEASURED_SECONDS
    segment_count = min(sum(at > started_at and response.status == 200 for at, _, response in poller.downloads) for poller in pollers)
    return (
        pull_rate <= 6 and segment_count >= MEASURED_SECONDS - 4,
        f"{viewer_count} viewers cause {pull_rate:.1f} playlist pulls a second, expected at most 6; fewest segments: {segment_count}",
    )


run_case(check_playback, relays=(("central-1", 8), ("edge-1", 4), ("edge-2", 4)))
