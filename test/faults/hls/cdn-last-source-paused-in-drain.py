#!/usr/bin/env python3
"""The CDN's last source relay is draining, and is paused for 2 s. It must serve the CDN's audience again afterwards, and must not
seal under it (B5, B9, HL13).

The control pauses it without the drain.
"""

import signal
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 80))
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop', 'central-1')}/index.m3u8?pin=1")
    url = cluster.join_at_cdn("shop", {"User-Agent": "Lavf/59"})[0]
    cluster.close_viewers()
    poller = PlaylistPoller(url)
    wait_until(lambda: len(poller.downloads) > 5, "segments at the CDN")
    source = cluster.find_cdn_source()
    cluster.run_cli("node", "drain", "edge-2" if source == "edge-1" else "edge-1")
    if not IS_CONTROL:
        cluster.run_cli("node", "drain", source, "--no-wait")
    download_count = len(poller.downloads)
    wait_until(lambda: len(poller.downloads) > download_count + 4, "segments from the last source")
    cluster.signal_node(source, signal.SIGSTOP)
    time.sleep(2)
    cluster.signal_node(source, signal.SIGCONT)
    time.sleep(16)  # nginx leaves a relay that did not answer out for 10 s
    print(cluster.run_cli("node", "list").stdout)
    idle_seconds = time.monotonic() - max(at for at, _, response in poller.downloads if response.status == 200)
    return idle_seconds < 3, f"the viewer's latest segment is {idle_seconds:.1f} s old; playlist status {poller.playlists[-1][1].status}"


run_case(check_playback, relays=(("central-1", 8), ("edge-1", 4), ("edge-2", 4)))
