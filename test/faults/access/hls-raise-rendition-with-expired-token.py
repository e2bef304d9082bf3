#!/usr/bin/env python3
"""PL3: an HLS viewer joined with the lower of two renditions, and its token has expired. It must be able to select the higher one,
as a native viewer can.

With CONTROL=1 the token is still valid.
"""

import re
import time

from access_harness import IS_CONTROL, Broadcaster, deploy_cluster, issue_token, report_verdict, run_binary, send_request, sign_token

CLOCK_TOLERANCE_SECONDS, VALID_SECONDS, HIGH_BITRATE = 60, 8, 256000

gateway_address, address = deploy_cluster()
run_binary("policy", "set", "--playback", "token")
renditions = [{"name": "low", "bitrate": 64000}, {"name": "high", "bitrate": HIGH_BITRATE}]
Broadcaster(gateway_address, "shop", issue_token("publish", "shop"), renditions).start_sending()
time.sleep(4)
expiry_time = int(time.time()) + (600 if IS_CONTROL else VALID_SECONDS - CLOCK_TOLERANCE_SECONDS)
entry_path = "/v1/streams/shop/index.m3u8?pin=1&token=" + sign_token(aud="play.v1", sub="shop", iat=int(time.time()) - 300, exp=expiry_time)
session_path = re.search(r"(?m)^http://[^/]+(.*)0/live.m3u8$", send_request(address, "GET", entry_path + "&rendition=low")[1].decode())[1]
for _ in range(VALID_SECONDS + 2):
    time.sleep(1)
    if (status := send_request(address, "GET", session_path + "0/live.m3u8")[0]) not in (200, 307):
        raise RuntimeError(f"the session's playlist got status {status}")
answers = [send_request(address, "GET", path) for path in (entry_path + "&rendition=high", session_path + "index.m3u8?rendition=high")]
is_listed = any(f"BANDWIDTH={HIGH_BITRATE}".encode() in body for _, body in answers)
fault = f"a new join got status {answers[0][0]}, and the session does not list the higher rendition"
report_verdict([] if is_listed else [fault], "the higher rendition is listed")
