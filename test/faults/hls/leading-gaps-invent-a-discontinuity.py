#!/usr/bin/env python3
"""A broadcast that started with only its lowest rendition gets its whole ladder, and 4 s later a player fails over to a holder that
has no playlist yet. Both holders must give each media sequence number the same discontinuity number (HL2).

In the control the origins have the capacity for the whole ladder from the start.
"""

import signal
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, join_stream, parse_playlist, run_case, wait_until


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    for node_id in ("origin-a", "origin-b"):
        cluster.kill_node(node_id)
        with open(cluster.directory / f"{node_id}.yaml", "a") as config:
            config.write("ingress_mbps: 10\n")
        cluster.start_node(node_id)
    cluster.wait_until_ready("origin-a", "origin-b")
    clip, token = cluster.encode_clip("other.mp4", 60), cluster.create_token("replay", "*")
    ladder = cluster.encode_clip("ladder.mp4", 60, (("160x90", "100k"), ("320x180", "300k")))
    other = cluster.publish_file("other", clip, options=("--bitrate", "500k" if IS_CONTROL else "7M"))
    wait_until(lambda: cluster.list_broadcasts("other", token), "broadcast of the other seller")
    cluster.publish_file("shop", ladder, options=("--accept-lower", "--bitrate", "400k,3M"))
    urls = join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1")
    poller = PlaylistPoller(urls[0])
    wait_until(lambda: len(poller.downloads) >= 8, "8 segments")
    other.send_signal(signal.SIGINT)
    wait_until(lambda: len(cluster.list_broadcasts("shop", token)[0]["broadcast"]["renditions"]) == 2, "whole ladder", 45)
    time.sleep(4)
    poller.stop_polling()
    expected = {segment.number: segment.discontinuity for _, response in poller.playlists for segment in parse_playlist(response)}
    failover_url = next(url for url in urls if url.split("/")[2] != urls[0].split("/")[2])
    listed = wait_until(lambda: parse_playlist(fetch_url(failover_url)), "a playlist")
    segments = [segment for segment in listed if segment.number in expected]
    if not segments[0].is_gap:
        raise RuntimeError("the second holder lists no leading gap")
    wrong_count = sum(segment.discontinuity != expected[segment.number] for segment in segments)
    print("first holder: ", [expected[segment.number] for segment in segments])
    print("second holder:", [segment.discontinuity for segment in segments])
    return wrong_count == 0, f"{wrong_count} of {len(segments)} media sequence numbers have another discontinuity number"


run_case(check_numbers)
