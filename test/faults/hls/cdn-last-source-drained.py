#!/usr/bin/env python3
"""Both of the CDN's source relays are drained in turn, and stopped once sealed. The second must keep serving (B5, HL13).

The control drains only the first.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until


def is_sealed(cluster: Cluster, node_id: str) -> bool:
    return any(node_id in line and "sealed" in line for line in cluster.run_cli("node", "list").stdout.splitlines())


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 90))
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8")
    poller = PlaylistPoller(cluster.join_at_cdn("shop")[0])
    cluster.close_viewers()
    wait_until(lambda: len(poller.downloads) > 5, "segments at the CDN")
    first = cluster.find_cdn_source()
    second = "edge-2" if first == "edge-1" else "edge-1"
    cluster.start_process([cluster.binary, "node", "drain", first], "drain")
    wait_until(lambda: is_sealed(cluster, first), f"seal of {first}")
    cluster.kill_node(first)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.start_process([cluster.binary, "node", "drain", second], "drain")
    time.sleep(8)
    if is_sealed(cluster, second):
        cluster.kill_node(second)
    time.sleep(9)
    poller.stop_polling()
    recent_count = sum(response.status == 200 for at, _, response in poller.downloads if at > time.monotonic() - 8)
    return recent_count >= 5, f"{recent_count} segments in the last 8 s; {second} is sealed: {is_sealed(cluster, second)}"


run_case(check_playback, relays=(("central-1", 8), ("edge-1", 4), ("edge-2", 4)))
