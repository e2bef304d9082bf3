#!/usr/bin/env python3
"""An encoder reconnects, and 5 s later a player fails over to a holder that has no playlist yet. Both holders must give each media
sequence number the same discontinuity number (HL2).

RECONNECT_COUNT sets how often it reconnects in a row. In the control it stays connected.
"""

import os
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, join_stream, parse_playlist, run_case, wait_until


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 40)
    encoder = cluster.publish_rtmp("shop", clip)
    urls = join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1")
    poller = PlaylistPoller(urls[0])
    wait_until(lambda: len(poller.downloads) >= 6, "6 segments")
    for _ in range(0 if IS_CONTROL else int(os.environ.get("RECONNECT_COUNT", "1"))):
        previous = poller.downloads[-1][1].discontinuity
        encoder.kill()
        encoder = cluster.publish_rtmp("shop", clip)
        wait_until(lambda previous=previous: poller.downloads[-1][1].discontinuity > previous, "discontinuity")
    time.sleep(4)
    poller.stop_polling()
    expected = {segment.number: segment.discontinuity for _, response in poller.playlists for segment in parse_playlist(response)}
    segments = [segment for segment in wait_until(lambda: parse_playlist(fetch_url(urls[1])), "a playlist") if segment.number in expected]
    if not IS_CONTROL and not (segments[0].is_gap and expected[segments[0].number] < expected[segments[-1].number]):
        raise RuntimeError("the second holder lists no gap before the discontinuity")
    wrong_count = sum(segment.discontinuity != expected[segment.number] for segment in segments)
    return wrong_count == 0, f"{wrong_count} of {len(segments)} media sequence numbers have another discontinuity number"


run_case(check_numbers)
