#!/usr/bin/env python3
"""A POST continues with a new moov box that has one more rendition, so its audio track has ID 3 instead of 2 (IN14; docs/reference/encoders.md,
"A change of ... renditions" and "What success means"). The answer 204 must mean that the audio is stored.

CONTROL=1 gives the audio track ID 1 in both parts.
"""

from ingest_harness import (
    FRAGMENTED,
    IS_CONTROL,
    count_missing_frames,
    deploy_cluster,
    encode_media,
    post_media,
    read_file,
    report_verdict,
)


def encode_part(name: str, rendition_count: int) -> str:
    video, audio = ["-map", "0:v"] * rendition_count, ["-map", "1:a"]
    return encode_media(name, 4, *(audio + video if IS_CONTROL else video + audio), "-s:v:0", "160x90", *FRAGMENTED)


first, second = encode_part("first.mp4", 1), encode_part("second.mp4", 2)
deploy_cluster()
status, _ = post_media("shop", read_file(first) + read_file(second))
frame_count, missing_count = count_missing_frames(second, "shop", "audio")
summary = f"the POST got {status}, and {missing_count} of the second part's {frame_count} audio frames are not stored"
report_verdict([summary] if status == 204 and missing_count > 5 else [], summary)
