#!/usr/bin/env python3
"""An admitted encoder that stops while its broadcast is reopened loses all media since the start of the reopening (IN12).

Trigger: the bitrate outgrows its declaration after 6 of 12 s, while the directory is paused from 4 to 14 s. The encoders do not
connect again. CONTROL=1 leaves the pause out. The case passes if the last picture of each input is stored.
"""

import time

from ingest_harness import (
    FRAGMENTED,
    IS_CONTROL,
    REPLICAS,
    count_pictures,
    deploy_cluster,
    encode_media,
    export_segments,
    get_rtmp_url,
    nodes,
    parse_samples,
    pause_process,
    processes,
    report_verdict,
    start_client,
    start_thread,
    tokens,
)

path = encode_media("input.mp4", 12, "-crf", "26", size="160x90", video_filter=",noise=alls=30:allf=t:enable='gte(t,6)'")
deploy_cluster()
outputs = {
    "rtmp": ["-f", "flv", get_rtmp_url("rtmp") + "&bitrate=400k"],
    "post": [*FRAGMENTED, f"http://{nodes['central-0']['public']}/v1/streams/post/fmp4?token={tokens['publish']}&bitrate=400k"],
}
for stream, output in outputs.items():
    start_client(stream, ["ffmpeg", "-v", "error", "-re", "-i", path, "-c", "copy", *output])
time.sleep(4)
if not IS_CONTROL:
    for node_id in REPLICAS:
        start_thread(pause_process, processes[node_id], 10)
time.sleep(26)
faults = []
for stream in outputs:
    segments = export_segments(stream)
    times = [sample.decode_time for segment in segments for sample in parse_samples(segment.payload) if sample.kind == "video"]
    line = f"{stream}: {count_pictures(segments)} of 360 pictures are stored, the last at {max(times) - min(times):.1f} of 12 s"
    print(line)
    if max(times) - min(times) < 11.9:
        faults.append(line)
report_verdict(faults, "the end of each input is stored")
