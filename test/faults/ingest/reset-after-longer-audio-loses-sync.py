#!/usr/bin/env python3
"""IN9: a POST's timestamps restart with a new moov box, after a part whose audio outlasts its video by 1 s.
Ten seconds later the stored tracks must be in sync. CONTROL=1 ends both tracks of the first part together.
"""

import json
import subprocess

from ingest_harness import (
    FRAGMENTED,
    IS_CONTROL,
    deploy_cluster,
    encode_media,
    export_segments,
    parse_samples,
    post_media,
    read_file,
    report_verdict,
)

CHECK_SECONDS, SKEW_LIMIT_SECONDS = 10, 0.1

first = encode_media("first.mp4", 5, *FRAGMENTED, video_filter="" if IS_CONTROL else ",trim=end=4")
second = encode_media("second.mp4", 12, *FRAGMENTED, video_filter=",noise=alls=5:allf=t")
deploy_cluster()
status, body = post_media("shop", read_file(first) + read_file(second))
if status != 204:
    raise RuntimeError(f"the POST got {status}: {body}")
stored_times = {s.data[-16:]: s.presentation_time for segment in export_segments("shop") for s in parse_samples(segment.payload)}
data, shifts = read_file(second), {}
for packet in json.loads(subprocess.check_output(["ffprobe", "-v", "error", "-show_packets", "-of", "json", second]))["packets"]:
    suffix, input_time = data[int(packet["pos"]) :][: int(packet["size"])][-16:], float(packet["pts_time"])
    if input_time < CHECK_SECONDS and suffix in stored_times:
        shifts[packet["codec_type"]] = stored_times[suffix] - input_time
skew = shifts["audio"] - shifts["video"]
summary = f"{CHECK_SECONDS} s after the reset, the audio is {skew:.2f} s behind the video"
report_verdict([summary] if abs(skew) > SKEW_LIMIT_SECONDS else [], summary)
