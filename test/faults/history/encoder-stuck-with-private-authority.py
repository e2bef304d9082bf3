#!/usr/bin/env python3
"""VW6: in an HTTPS cluster with a private certificate authority, an RTMPS encoder's relay that loses the origins must forward through another.

CONTROL=1 adds the certificate to the relays' system trust, with SSL_CERT_FILE.
"""

import time

import harness as h
import remote_client as r

if h.IS_CONTROL:
    h.ENVIRONMENT["SSL_CERT_FILE"] = r.CERTIFICATE_PATH
urls = r.deploy_https_cluster(("central-0", "central-1", "edge-0", "edge-1"))
encoder = r.Client(
    (
        "ffmpeg -v error -re -f lavfi -i testsrc=s=160x90:r=15 -re -f lavfi -i sine -c:v libx264 -threads 1 -preset ultrafast "
        f"-tune zerolatency -pix_fmt yuv420p -g 15 -b:v 120k -c:a aac -f flv rtmps://{r.RELAY_HOST}:1936/live/shop?token={h.PUBLISH_TOKEN}"
    ).split()
)
viewer = r.start_client("watch", "shop", "--relay", urls["edge-0"])
h.wait_until(lambda: len(viewer.find_lines("^segment")) >= 6, "6 segments")
r.cut_upstreams("central-0")
cut_at = time.monotonic()
time.sleep(40)
viewer.print_lines("viewer", cut_at)
segment_count = len(viewer.find_lines("^segment", cut_at))
summary = (
    f"{segment_count} segments in the 40 s after the cut; the encoder is {'connected' if encoder.process.poll() is None else 'disconnected'}; "
    f"end records: {len(viewer.find_lines('^end of'))}"
)
h.report_verdict([summary + "; expected at least 35 segments"] if segment_count < 35 else [], summary)
