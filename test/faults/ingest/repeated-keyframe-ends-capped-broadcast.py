#!/usr/bin/env python3
"""A screen share far below its token's bitrate has still pictures, and its keyframe takes 1.7 s of the 2 s burst (IN12).

CONTROL=1 sends every picture, which is more data. The case passes if the encoder gets no error.
"""

from ingest_harness import IS_CONTROL, deploy_cluster, report_verdict
from rtmp_client import RtmpClient
from slides_case import compute_bitrate, encode_slide, issue_capped_token

tags = encode_slide(25, not IS_CONTROL, 48)
deploy_cluster()
token, bitrate = issue_capped_token(tags, 1.7)
client = RtmpClient().start_publishing("shop", token)
client.send_tags(tags)
summary, status = f"the input has {compute_bitrate(tags)} bit/s and the token permits {bitrate}", client.get_error_status()
report_verdict([summary, status] if status else [], summary)
