#!/usr/bin/env python3
"""Over RTMP, one picture lasts 3 s, 3.7 s after its keyframe. The pictures after it, up to the next keyframe, are discarded.

With KEYFRAME_INTERVAL=300 that keyframe is 7.7 s earlier. TRIGGER=directory pauses the directory from second 5 on.
TRIGGER=token caps the bitrate at 1.25 times the input's. REFERENCES=3 encodes with three reference pictures.
CONTROL=1 makes that picture last 0.5 s. The case passes if every picture is stored.
"""

import os

from ingest_harness import IS_CONTROL
from still_picture_case import judge_still_picture

judge_still_picture(
    start=7.7,
    end=8.2 if IS_CONTROL else 10.7,
    keyframe_interval=int(os.environ.get("KEYFRAME_INTERVAL", 120)),
    pauses_directory=os.environ.get("TRIGGER") == "directory",
    caps_bitrate=os.environ.get("TRIGGER") == "token",
    reference_count=int(os.environ.get("REFERENCES", 1)),
)
