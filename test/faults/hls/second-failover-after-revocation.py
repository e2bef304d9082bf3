#!/usr/bin/env python3
"""A stock HLS player joined at a relay that is then revoked, and continues at its second holder. When that one is killed, its third
holder must serve it (AC6, HL4).

The control kills the first holder instead of revoking it.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case


def check_failover(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 50, (("160x90", "100k"),)))
    time.sleep(4)  # the relays get each other's voucher keys
    urls = join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1")
    holders = [next(name for name, node in cluster.nodes.items() if url.startswith(node.get("url", "none") + "/")) for url in urls]
    poller = PlaylistPoller(urls[0])
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_cli("node", "revoke", holders[0])
    cluster.kill_node(holders[0])
    poller = PlaylistPoller(urls[1])
    time.sleep(10)
    if poller.playlists[-1][1].status != 200:
        raise RuntimeError(f"the second holder answers {poller.playlists[-1][1].status}")
    cluster.kill_node(holders[1])
    poller = PlaylistPoller(urls[2])
    time.sleep(6)
    statuses = sorted({response.status for _, response in poller.playlists})
    return any(response.status == 200 for _, _, response in poller.downloads), f"the third holder answers {statuses}"


run_case(check_failover, relays=(("central-1", 50), ("central-2", 50), *((f"edge-{index}", 50) for index in range(1, 5))))
