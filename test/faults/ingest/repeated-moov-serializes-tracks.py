#!/usr/bin/env python3
"""IN9: a POST has one moof box for each track and second, and repeats its unchanged moov box before each. Its timestamps are continuous.

The stored media must last as long as the input. CONTROL=1 sends the moov box once.
"""

import struct

from ingest_harness import IS_CONTROL, deploy_cluster, encode_media, export_segments, post_media, read_file, report_verdict

DURATION = 8

data = read_file(encode_media("input.mp4", DURATION, "-f", "mp4", "-movflags", "+cmaf+frag_keyframe+empty_moov+separate_moof"))
header, body, offset = b"", b"", 0
while offset < len(data):
    size, name = struct.unpack_from(">I4s", data, offset)
    box, offset = data[offset : offset + size], offset + size
    if name in (b"ftyp", b"moov"):
        header += box
    else:
        body += header + box if name == b"moof" and not (IS_CONTROL and body) else box
deploy_cluster()
status, answer = post_media("shop", body)
if status != 204:
    raise RuntimeError(f"the POST got {status}: {answer}")
stored_duration = sum(segment.duration for segment in export_segments("shop"))
summary = f"{DURATION} s of input are stored as {stored_duration:.1f} s"
report_verdict([summary] if abs(stored_duration - DURATION) > 0.5 else [], summary)
