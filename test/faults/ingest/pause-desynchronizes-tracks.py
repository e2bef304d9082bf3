#!/usr/bin/env python3
"""After a pause of both tracks of an MP4, its video stays behind its audio by the length of the pause (IN9).

Trigger: both tracks pause for 3 s after the second picture. With TRIGGER=slides the video has a picture every 2 s, and both
tracks pause for 6 s later on. CONTROL=1 has 30 frames/s, and the pause after 1 s.
The case passes if the last frames of both tracks are shifted equally, whether the pause is removed or kept.
"""

import json
import os
import subprocess

from ingest_harness import (
    IS_CONTROL,
    deploy_cluster,
    encode_media,
    export_segments,
    parse_samples,
    post_media,
    read_file,
    report_verdict,
    start_publish,
)

MAX_SKEW = 0.2  # seconds


def measure_shift(path: str, stream: str, kind: str) -> float:
    """Returns the stored presentation time of a late frame of kind, minus its presentation time in the MP4 at path."""
    command = ["ffprobe", "-v", "error", "-select_streams", kind[0], "-show_packets", "-of", "json", path]
    packet = json.loads(subprocess.check_output(command))["packets"][-2]
    suffix = read_file(path)[int(packet["pos"]) :][: int(packet["size"])][-32:]
    samples = [sample for segment in export_segments(stream) for sample in parse_samples(segment.payload)]
    stored = next(sample for sample in reversed(samples) if sample.kind == kind and sample.data.endswith(suffix))
    return stored.presentation_time - float(packet["pts_time"])


frame_rate, pause_start, pause_end = 30, 0.05, 3.05
if IS_CONTROL:
    pause_start, pause_end = 1.05, 4.05
elif os.environ.get("TRIGGER") == "slides":
    frame_rate, pause_start, pause_end = 0.5, 5, 11
selection = f"select='not(between(t,{pause_start},{pause_end}))'"
options = ["-af", "a" + selection, "-vsync", "vfr", "-movflags", "frag_keyframe"]
path = encode_media("input.mp4", 20, *options, video_filter=f",fps={frame_rate},{selection}")
deploy_cluster()
publisher = start_publish("file", "--input", path)
status, _ = post_media("post", read_file(path))
print(f"POST answered {status}, and vokalo publish exited with {publisher.wait(60)}")
skews = {stream: measure_shift(path, stream, "video") - measure_shift(path, stream, "audio") for stream in ("file", "post")}
faults = [f"{stream}: at the end the video is {skew:.2f} s behind the audio" for stream, skew in skews.items() if abs(skew) > MAX_SKEW]
report_verdict(faults, f"the tracks end within {MAX_SKEW} s of each other")
