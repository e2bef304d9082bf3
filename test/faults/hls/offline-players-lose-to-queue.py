#!/usr/bin/env python3
"""A fifth of a full edge's HLS players make no request for 8 s, while newcomers wait. They must continue afterwards (AD4, B4).

The control has no newcomers.
"""

import json
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, list_variant_urls, run_case, start_thread

OFFLINE_SECONDS, NEWCOMER_COUNT = 8, 20


def check_return(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 70, (("160x90", "300k"),)))
    cluster.run_cli("watch", "shop", "--relay", cluster.nodes["edge-1"]["url"], "--count", 4)
    entry_url, pollers = f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1", []
    for _ in range(4):
        while (response := fetch_url(entry_url)).status == 200:
            pollers.append(PlaylistPoller(list_variant_urls(response)[0], interval_seconds=0.8))
            time.sleep(0.1)
        time.sleep(1)
    cluster.fill_relays("shop")
    if len(pollers) < 20:
        raise RuntimeError(f"{len(pollers)} players were admitted, expected at least 20")

    def run_newcomer() -> None:
        ticket = ""
        while (response := fetch_url(f"{entry_url}&steering=1&ticket={ticket}")).status != 200:
            refusal = json.loads(response.body) if response.status else {}
            ticket = refusal.get("ticket", ticket)
            time.sleep(refusal.get("retry_after_ms", 1000) / 1000)
        PlaylistPoller(list_variant_urls(response)[0], interval_seconds=0.8)

    for _ in range(0 if IS_CONTROL else NEWCOMER_COUNT):
        start_thread(run_newcomer)
    time.sleep(3)
    offline = pollers[: len(pollers) // 5]
    for poller in offline:
        poller.is_stopped = True
    time.sleep(OFFLINE_SECONDS)
    returned = [PlaylistPoller(poller.url, interval_seconds=0.8) for poller in offline]
    time.sleep(5)
    refused_count = sum(not any(response.status == 200 for _, _, response in poller.downloads) for poller in returned)
    return refused_count == 0, f"{refused_count} of {len(offline)} players got no segment in the 5 s after their return"


run_case(check_return, relays=(("central-1", 3), ("edge-1", 30)))
