#!/usr/bin/env python3
"""A show ends, an RTMP encoder starts the next one at once, and the backend posts a cue 0.4 s after that start. The gateway reports
video within 6 s and the cue is not of the ended show, so it must be written (PL7; docs/guides/cues.md).

The control waits 4 s between the shows, and posts at the same time after the encoder's start.
"""

import http.client
import time

from hls_harness import IS_CONTROL, Cluster, fetch_url, run_case, start_thread

STREAM_COUNT = 6


def check_cues(cluster: Cluster) -> tuple[bool, str]:
    first_clip, second_clip, results = cluster.encode_clip("first.mp4", 6), cluster.encode_clip("second.mp4", 12), []

    def run_stream(stream: str) -> None:
        publish_token, replay_token = cluster.create_token("publish", stream), cluster.create_token("replay", stream)
        if cluster.publish_file(stream, first_clip, token=publish_token).wait() != 0:
            raise RuntimeError(f"the first publisher of {stream} failed")
        time.sleep(4 if IS_CONTROL else 0)
        encoder = cluster.publish_rtmp(stream, second_clip)
        time.sleep(0.4)
        connection = http.client.HTTPConnection(cluster.admin_address, timeout=20)
        connection.request("POST", f"/v1/streams/{stream}/cues", '{"title":"Red mug"}', {"Authorization": f"Bearer {publish_token}"})
        status = connection.getresponse().status
        encoder.wait()
        recording = fetch_url(f"{cluster.get_stream_url(stream)}/broadcasts/257/video.mp4?token={replay_token}")
        if recording.status == 200:
            results.append((status, b"Red mug" in recording.body))

    threads = []
    for index in range(STREAM_COUNT):
        threads.append(start_thread(run_stream, f"shop-{index}"))
        time.sleep(2 / STREAM_COUNT)  # the origins report every 2 s
    for thread in threads:
        thread.join()
    if len(results) != STREAM_COUNT:
        raise RuntimeError(f"{len(results)} of {STREAM_COUNT} streams have a recording")
    return all(result == (200, True) for result in results), f"(status, is in the second show's recording): {results}"


run_case(check_cues)
