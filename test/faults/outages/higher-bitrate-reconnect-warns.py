#!/usr/bin/env python3
"""A seller whose new bitrates displace admitted viewers is told so, and so is the operator.

The cluster is full of viewers of one stream. Its publisher is killed, and a new one starts at twice the bitrates.
CONTROL=1 keeps the bitrates, and expects no warning.
"""

import json
import time

from audience_harness import SMALL_RELAYS, Audience
from fault_harness import call_admin, publish_synthetic, read_log
from hls_harness import IS_CONTROL, Cluster, run_case, wait_until

WARNING = "viewers that do not fit will be queued"


def check_warnings(cluster: Cluster) -> tuple[bool, str]:
    publisher = publish_synthetic(cluster, "shop", ("central-1",), "100,200,1200")
    time.sleep(3)
    Audience(cluster).fill_cluster("shop")
    time.sleep(4)
    publisher.kill()
    publish_synthetic(cluster, "shop", ("central-2",), "100,200,1200" if IS_CONTROL else "200,400,2400", log_name="reconnect")
    wait_until(lambda: "acked" in read_log(cluster, "reconnect"), "ack of the new publisher")
    time.sleep(3)
    is_seller_told = WARNING in read_log(cluster, "reconnect")
    is_operator_told = WARNING in json.dumps(call_admin(cluster, "/v1/streams/shop")[1])
    return is_seller_told == is_operator_told != IS_CONTROL, f"the seller is told: {is_seller_told}; the operator: {is_operator_told}"


run_case(check_warnings, relays=SMALL_RELAYS)
