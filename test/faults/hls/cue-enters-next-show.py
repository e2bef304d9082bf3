#!/usr/bin/env python3
"""A show with a cue ends, and the next starts at once. The new show's segments must not carry that cue (PL8).

The control waits 2 s between the shows.
"""

import json
import signal
import time

from hls_harness import IS_CONTROL, Cluster, fetch_url, join_stream, parse_playlist, run_case, wait_until

SHOW_COUNT = 4


def check_cues(cluster: Cluster) -> tuple[bool, str]:
    def fetch_latest_segment() -> bytes:
        url = join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8")[0]
        return fetch_url(wait_until(lambda: parse_playlist(fetch_url(url)), "media playlist")[-1].url).body

    clip, token = cluster.encode_clip("clip.mp4", 40), cluster.create_token("publish", "shop")
    publisher, stale_titles = cluster.publish_file("shop", clip, token=token), []
    fetch_latest_segment()
    for index in range(SHOW_COUNT):
        title = f"offer-of-show-{index + 1}"
        cluster.run_cli("stream", "cue", "shop", json.dumps({"title": title}))
        time.sleep(5 + 0.13 * index)
        if title.encode() not in fetch_latest_segment():
            raise RuntimeError(f"the cue {title} is not in its own show")
        publisher.send_signal(signal.SIGINT)
        publisher.wait()
        time.sleep(2 if IS_CONTROL else 0)
        publisher = cluster.publish_file("shop", clip, token=token)
        time.sleep(10)
        if title.encode() in fetch_latest_segment():
            stale_titles.append(title)
    broadcasts = cluster.list_broadcasts("shop", cluster.create_token("replay", "shop"))
    print("stored (epoch, show, ended):", [(info["broadcast"]["epoch"], info["show"], info["ended"]) for info in broadcasts])
    return not stale_titles, f"cues that a newcomer got 10 s into the following show: {stale_titles}"


run_case(check_cues)
