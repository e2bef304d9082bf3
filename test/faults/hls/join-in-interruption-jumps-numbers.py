#!/usr/bin/env python3
"""A POST encoder stops, and `vokalo publish` continues the show 9 s later. A relay gets its first HLS viewer of the
stream 3 to 4 s into that interruption. The viewer's playlist must not fail, and its numbers must rise by exactly one (HL1, HL2).

Each stream joins at another delay. The control joins within the first second.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, start_thread

STREAM_COUNT = 18
INTERRUPTION_SECONDS = 9
FMP4_OPTIONS = ("-f", "mp4", "-movflags", "+cmaf+frag_keyframe+empty_moov", "-frag_duration", "200000")


def check_numbers(cluster: Cluster) -> tuple[bool, str]:
    clip, results = cluster.encode_clip("clip.mp4", 6, (("160x90", "100k"),)), {}

    def run_stream(index: int) -> None:
        stream, delay = f"shop-{index}", (0 if IS_CONTROL else 3) + index / STREAM_COUNT
        url = f"{cluster.get_stream_url(stream, 'central-1')}/fmp4?token={cluster.create_token('publish', stream)}"
        cluster.start_process(["ffmpeg", "-v", "error", "-re", "-i", clip, "-c", "copy", *FMP4_OPTIONS, url], f"post-{stream}").wait()
        stopped_at = time.monotonic()
        time.sleep(delay)
        poller = PlaylistPoller(join_stream(f"{cluster.get_stream_url(stream)}/index.m3u8?pin=1")[0])
        time.sleep(max(stopped_at + INTERRUPTION_SECONDS + index % 5 / 5 - time.monotonic(), 0))
        cluster.publish_file(stream, clip)
        time.sleep(6)
        poller.stop_polling()
        numbers = [segment.number for _, segment, _ in poller.downloads]
        steps = {after - before for before, after in zip(numbers, numbers[1:])}
        results[round(delay, 2)] = ({response.status for _, response in poller.playlists}, steps)

    threads = []
    for index in range(STREAM_COUNT):
        threads.append(start_thread(run_stream, index))
        time.sleep(0.2)
    for thread in threads:
        thread.join()
    if len(results) != STREAM_COUNT:
        raise RuntimeError(f"{len(results)} of {STREAM_COUNT} streams have a result")
    failures = {delay: result for delay, result in sorted(results.items()) if result != ({200}, {1})}
    return not failures, f"{len(failures)} of {STREAM_COUNT} viewers failed; (playlist statuses, number steps) by delay: {failures}"


run_case(check_numbers)
