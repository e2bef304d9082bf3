#!/usr/bin/env python3
"""docs/reference/terms.md, "Shows": a native publisher's end record ends the show at once. PL8: the show's cue ends with it.

A seller reconnects under a new epoch and ends before its first chunk. The next show starts 6 s later. CONTROL=1 sends a chunk first.
"""

import json
import socket
import time

from cue_case import CueBroadcaster, post_cue
from storage_harness import IS_CONTROL, Viewer, deploy_cluster, log_step, report_verdict, send_request, tokens

gateway, relay = deploy_cluster()
first = CueBroadcaster(gateway, "shop")
time.sleep(3)
viewer = Viewer(relay, "shop")
if (status := post_cue("shop", "earlier")) != 200:
    raise RuntimeError(f"the cue has status {status}")
time.sleep(3)
first.connection.shutdown(socket.SHUT_RDWR)
reconnected = CueBroadcaster(gateway, "shop")
time.sleep(1.5 if IS_CONTROL else 0.5)
reconnected.end_show()
time.sleep(6)
if not viewer.has_ended:
    raise RuntimeError("the viewer has no end record")
later = CueBroadcaster(gateway, "shop")
time.sleep(6)
listing = json.loads(send_request(relay, "GET", "/v1/streams/shop/broadcasts", tokens["replay"])[1])["broadcasts"]
shows = {info["broadcast"]["epoch"]: info["show"] for info in listing}
log_step("show of each epoch:", shows, "cues of the next show:", later.titles)
report_verdict(
    [f"both shows are recorded as show {shows[first.epoch]}"] * (shows[first.epoch] == shows[later.epoch])
    + ["the next show got the previous show's cue"] * bool(later.titles),
    "the end record has ended the show",
)
