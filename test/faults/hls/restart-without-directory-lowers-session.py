#!/usr/bin/env python3
"""A lowered HLS session is upgraded. The directory is then killed, and the session's redundant holder restarts. That holder must list
the upgraded rendition (HL7).

With TRIGGER=down the holder is killed before the upgrade. The control leaves the directory running.
"""

import os
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, join_stream, parse_playlist, run_case, wait_until

# A newcomer needs the capacity of the mean recent request. After about 16 more requests for the higher rendition, that exceeds
# what fill_relays leaves, and no join is admitted again.
JOIN_INTERVAL_SECONDS = 2


def get_rendition(url: str) -> str:
    return url.split("/")[-2]


def check_rendition(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 70, (("160x90", "100k"), ("320x180", "1000k"))))
    entry_url = f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1&lower=1"
    join_stream(entry_url + "&rendition=90p")
    # The edges' subscriptions push a full central-1 into its reserve. Every relay then keeps capacity from newcomers for its viewers.
    cluster.fill_relays("shop", ("edge-1",))
    urls = [url for url in join_stream(entry_url, interval_seconds=JOIN_INTERVAL_SECONDS) if url.endswith("/1/live.m3u8")]
    cluster.fill_relays("shop")
    poller = PlaylistPoller(urls[0])
    if get_rendition(wait_until(lambda: poller.downloads, "a segment")[0][1].url) != "0":
        raise RuntimeError("the session was not lowered")
    if os.environ.get("TRIGGER") == "down":
        cluster.kill_node("edge-2")
    cluster.close_viewers()
    wait_until(lambda: get_rendition(poller.downloads[-1][1].url) == "1", "the upgrade")
    if not IS_CONTROL:
        cluster.kill_node("directory-1")
    cluster.kill_node("edge-2")
    cluster.start_node("edge-2")
    time.sleep(1)
    rendition = get_rendition(wait_until(lambda: parse_playlist(fetch_url(urls[1])), "a playlist at edge-2")[-1].url)
    return rendition == "1", f"the restarted holder lists rendition {rendition}"


run_case(check_rendition, relays=(("central-1", 20), ("edge-1", 10), ("edge-2", 10)))
