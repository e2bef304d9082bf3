"""An RTMP encoder that stops during a reopening and starts again, both while the directory is paused."""

import time

from ingest_harness import (
    IS_CONTROL,
    REPLICAS,
    deploy_cluster,
    encode_media,
    export_segments,
    parse_samples,
    pause_process,
    processes,
    start_thread,
    tokens,
)
from resolution_case import encode_resolution_change
from rtmp_client import RtmpClient, Tag, is_picture, read_tags


def publish_tags(tags: list[Tag], relay: str) -> None:
    client = RtmpClient(relay).start_publishing("shop", tokens["publish"] + "&bitrate=400k")
    client.send_tags(tags)
    client.stop_publishing()


def run_restart(second_relay: str, trigger: str = "") -> tuple[bool, bool]:
    """Returns whether the last picture of the first connection, and that of the second, is stored. CONTROL=1 leaves the pause out."""
    noise = ",noise=alls=30:allf=t:enable='gte(t,4)'"
    first = read_tags(encode_media("first.flv", 9, "-crf", "26", size="160x90", video_filter=noise))
    if trigger:
        first = encode_resolution_change(5, 4, *{"resolution": [], "audio": ["-ar", "44100"]}[trigger])
    second = read_tags(encode_media("next.flv", 16, "-b:v", "150k", size="160x90"))
    deploy_cluster()
    publish_tags([], second_relay)  # a relay needs the directory for its first check of a token
    connection = start_thread(publish_tags, first, "central-0")
    time.sleep(3)
    if not IS_CONTROL:
        for node_id in REPLICAS:
            start_thread(pause_process, processes[node_id], 10)
    connection.join()
    publish_tags(second, second_relay)
    deadline = time.monotonic() + 8
    while True:
        stored = {sample.data[-12:] for segment in export_segments("shop") for sample in parse_samples(segment.payload)}
        is_first_stored, is_second_stored = (list(filter(is_picture, tags))[-1].body[-12:] in stored for tags in (first, second))
        if is_first_stored and is_second_stored or time.monotonic() > deadline:
            return is_first_stored, is_second_stored
        time.sleep(0.5)
