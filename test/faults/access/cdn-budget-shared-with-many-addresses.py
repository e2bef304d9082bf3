#!/usr/bin/env python3
"""AC10, HL13: without `relay.cdn_secret`, viewers at 40 addresses pull the newest segment from the CDN's relays twice a second each,
as a cache may. The CDN's own pulls must succeed.

The CDN is a proxy without a cache that tries its second relay after an error. CONTROL=1 has no such viewers.
"""

import contextlib
import http.client
import http.server
import json
import threading
import time

import access_harness as h

ADDRESS_COUNT, DURATION_SECONDS = 0 if h.IS_CONTROL else 40, 20

*sources, edge_address = h.deploy_cluster(("central-0", "central-1", "edge-0"), relay_mbps=8)
h.Broadcaster(sources[0], "shop", h.issue_token("publish", "shop"), [{"name": "main", "bitrate": 500000}]).start_sending()
cdn_path = h.get_cdn_path(edge_address, "shop")


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        for address in sources:
            status, body = h.send_request(address, "GET", self.path)
            if status == 200:
                break
        self.send_response(status or 502)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: str) -> None:
        pass


def pull_newest_segment() -> bool:
    global segment_path
    status, listing = h.send_request(cdn_address, "GET", cdn_path + "live.json")
    if status != 200:
        return False
    segment_path = f"{cdn_path}0/w-{json.loads(listing)['broadcasts'][-1]['segments'][-1]['sequence']}.m4s"
    return h.send_request(cdn_address, "GET", segment_path)[0] == 200


def pull_directly(host: int, address: str) -> None:
    time.sleep(host / ADDRESS_COUNT)
    connection = http.client.HTTPConnection(address, timeout=5, source_address=(f"127.0.1.{host}", 0))
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", segment_path)
            connection.getresponse().read()
        connection.close()
        time.sleep(0.5)


proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
cdn_address = f"127.0.0.1:{proxy.server_port}"
h.run_binary("policy", "set", "--cdn-url", f"http://{cdn_address}")
time.sleep(3)
h.wait_until(pull_newest_segment, "first pull")
for index in range(ADDRESS_COUNT):
    for source in sources:
        threading.Thread(target=pull_directly, args=(index + 1, source), daemon=True).start()
failure_count = 0
for _ in range(DURATION_SECONDS):
    time.sleep(1)
    failure_count += not pull_newest_segment()
summary = f"with viewers at {ADDRESS_COUNT} addresses, {failure_count} of the CDN's {DURATION_SECONDS} pulls failed at both relays"
h.report_verdict([summary] if failure_count > 1 else [], summary)
