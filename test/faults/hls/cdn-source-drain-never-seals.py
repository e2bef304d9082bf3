#!/usr/bin/env python3
"""The CDN's source relay is drained while the encoder is absent for 5 s. The CDN's second source is healthy and idle,
so the drain must finish (SC10, HL13, "Draining a source" in docs/internals/cdn.md).

The control keeps the encoder.
"""

import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, wait_until


def check_drain(cluster: Cluster) -> tuple[bool, str]:
    clip = cluster.encode_clip("clip.mp4", 80)
    publisher = cluster.publish_file("shop", clip)
    cluster.start_cdn()
    join_stream(f"{cluster.get_stream_url('shop')}/index.m3u8")
    poller = PlaylistPoller(cluster.join_at_cdn("shop")[0])
    cluster.close_viewers()
    wait_until(lambda: len(poller.downloads) > 12, "segments at the CDN")
    source = cluster.find_cdn_source()
    if not IS_CONTROL:
        publisher.kill()
    time.sleep(1.5)
    drain = cluster.start_process([cluster.binary, "node", "drain", source, "--timeout", "40s"], "drain")
    started_at = time.monotonic()
    time.sleep(3.5)
    if not IS_CONTROL:
        cluster.publish_file("shop", clip)
    exit_status = drain.wait()
    elapsed_seconds = time.monotonic() - started_at
    print((cluster.directory / "drain.log").read_text())
    time.sleep(5)
    return (
        exit_status == 0,
        f"drain of {source} exited with {exit_status} within {elapsed_seconds:.0f} s; the CDN pulls from {cluster.find_cdn_source()}",
    )


run_case(check_drain, relays=(("central-1", 8), ("edge-1", 4), ("edge-2", 4)))
