#!/usr/bin/env python3
"""The CDN's draining source has handed the stream over, and a basic player keeps it from sealing. The CDN refuses connections for
2.5 s, as in a restart. Later the other source is killed, so the draining one must serve again (HL13; docs/internals/cdn.md, "Draining a source").

The control leaves the CDN reachable.
"""

import subprocess
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until

BASIC_PLAYER = {"User-Agent": "Lavf/59"}


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 80, (("160x90", "100k"),)))
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop', 'central-1')}/index.m3u8?pin=1")
    poller = PlaylistPoller(cluster.join_at_cdn("shop")[0], interval_seconds=1)
    cluster.close_viewers()
    wait_until(lambda: len(poller.downloads) > 6, "segments at the CDN")
    source_id = cluster.find_cdn_source()
    other_id = "edge-2" if source_id == "edge-1" else "edge-1"
    PlaylistPoller(join_stream(f"{cluster.get_stream_url('shop', source_id)}/index.m3u8?pin=1", BASIC_PLAYER)[0], BASIC_PLAYER)
    time.sleep(2)
    cluster.run_cli("node", "drain", source_id, "--no-wait")
    time.sleep(6)
    if not IS_CONTROL:
        rule = f"tcp dport {cluster.cdn_url.rsplit(':', 1)[1]} reject with tcp reset"
        subprocess.run(["nft", f"table inet cdn {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
        time.sleep(2.5)
        subprocess.run(["nft", "delete table inet cdn"], check=True)
    time.sleep(6)
    cluster.kill_node(other_id)
    killed_at = time.monotonic()
    time.sleep(15)
    node_list = cluster.run_cli("node", "list").stdout
    if not any(line.startswith(source_id) and "draining" in line for line in node_list.splitlines()):
        raise RuntimeError(f"{source_id} is not draining:\n{node_list}")
    segment_count = sum(response.status == 200 and at > killed_at for at, _, response in poller.downloads)
    statuses = sorted({response.status for at, response in poller.playlists if at > killed_at})
    return segment_count >= 10, f"{segment_count} segments at the CDN in the 15 s after the kill; playlist statuses {statuses}"


run_case(check_playback, relays=(("central-1", 12), ("edge-1", 8), ("edge-2", 8)))
