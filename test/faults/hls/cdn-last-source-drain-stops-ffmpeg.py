#!/usr/bin/env python3
"""The CDN's last source relay is drained. It keeps running, and ffmpeg at the CDN must keep playing (B5, HL12, HL13).

The control drains only the other source.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until


def check_playback(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 80))
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8")
    url = cluster.join_at_cdn("shop", {"User-Agent": "Lavf/59"})[0]
    cluster.close_viewers()
    poller = PlaylistPoller(url)
    wait_until(lambda: len(poller.downloads) > 5, "segments at the CDN")
    player = cluster.start_process(["ffmpeg", "-v", "warning", "-re", "-i", url, "-f", "null", "-"], "player")
    time.sleep(6)
    source = cluster.find_cdn_source()
    other_source = "edge-2" if source == "edge-1" else "edge-1"
    cluster.run_cli("node", "drain", other_source)
    cluster.kill_node(other_source)
    time.sleep(3)
    if player.poll() is not None:
        raise RuntimeError(f"ffmpeg exited with {player.returncode} before the drain of {source}")
    started_at = time.monotonic()
    if not IS_CONTROL:
        cluster.run_cli("node", "drain", source, "--no-wait")
    time.sleep(15)
    print((cluster.directory / "player.log").read_text()[-300:])
    times = [at for at, _, response in poller.downloads if response.status == 200 and at > started_at - 2]
    longest_interval = max(after - before for before, after in zip(times, [*times[1:], time.monotonic()]))
    return player.poll() is None, f"ffmpeg's exit status: {player.poll()}; longest interval between segments: {longest_interval:.1f} s"


run_case(check_playback, relays=(("central-1", 8), ("edge-1", 4), ("edge-2", 4)))
