#!/usr/bin/env python3
"""A show ends, the next starts at once, and its first cue is posted. That cue must outlast a reconnect of the encoder (PL8).

The control waits 5 s between the shows. A cue that is refused is posted again.
"""

import json
import signal
import time

from hls_harness import IS_CONTROL, Cluster, fetch_url, join_stream, parse_playlist, run_case, start_thread, wait_until

STREAM_COUNT = 4


def check_cues(cluster: Cluster) -> tuple[bool, str]:
    clip, results = cluster.encode_clip("clip.mp4", 40, (("160x90", "100k"),)), {}

    def has_cue(stream: str) -> bool:
        url = join_stream(f"{cluster.get_stream_url(stream)}/index.m3u8")[0]
        return b"first-offer" in fetch_url(wait_until(lambda: parse_playlist(fetch_url(url)), "media playlist")[-1].url).body

    def run_shows(index: int) -> None:
        stream = f"shop-{index}"
        token = cluster.create_token("publish", stream)
        publisher = cluster.publish_file(stream, clip, token=token)
        time.sleep(5 + 0.37 * index)
        publisher.send_signal(signal.SIGINT)
        publisher.wait()
        time.sleep(5 if IS_CONTROL else 0)
        publisher = cluster.publish_file(stream, clip, token=token)
        wait_until(lambda: f"stream={stream} epoch=257 kind=open" in (cluster.directory / "central-1.log").read_text(), "second show")
        data = json.dumps({"title": "first-offer"})
        wait_until(lambda: cluster.run_cli("stream", "cue", stream, data, check=False).returncode == 0, "accepted cue")
        time.sleep(8)
        is_written = has_cue(stream)
        publisher.kill()
        cluster.publish_file(stream, clip, token=token)
        time.sleep(9)
        results[stream] = (is_written, has_cue(stream))

    for thread in [start_thread(run_shows, index) for index in range(STREAM_COUNT)]:
        thread.join()
    if len(results) < STREAM_COUNT:
        raise RuntimeError(f"{len(results)} streams finished, expected {STREAM_COUNT}")
    return all(map(all, results.values())), f"segments carry the confirmed cue (before the reconnect, after it): {results}"


run_case(check_cues)
