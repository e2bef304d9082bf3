#!/usr/bin/env python3
"""HL2: a listed URI never changes.

One HLS player reloads its playlist at an edge. Trigger: that edge is cut off from everyone for 6 s (CUT_DURATION), which is less than the player's
timeout, so the player stays on its pathway. CONTROL=1 leaves the network intact, and pauses the player for 6 s."""

import os
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request

import harness
from audience import start_relay

EDGE_GROUP_ID, CUT_DURATION = 101, int(os.environ.get("CUT_DURATION", "6"))


def fetch_resource(url: str) -> bytes:
    with urllib.request.urlopen(url, timeout=9) as response:
        return response.read()


def list_uris(url: str) -> dict[int, str]:
    """Returns the URIs of the playlist at url, by media sequence number."""
    playlist = fetch_resource(url).decode()
    first_number = playlist.partition("#EXT-X-MEDIA-SEQUENCE:")[2].split()[:1] or [0]
    return dict(enumerate((line for line in playlist.split() if not line.startswith("#")), int(first_number[0])))


addresses = harness.deploy_cluster(("central-0", "central-1", "edge-1", "edge-2"), 200)
os.setgid(EDGE_GROUP_ID)  # nft identifies the edge's sockets by their group.
edge = start_relay("edge-0", 200)
os.setgid(0)
command = [harness.BINARY, "publish", "shop", "--clip", "--relay", f"http://{addresses[0]}", "--token", harness.PUBLISH_TOKEN]
harness.processes["publisher"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
time.sleep(4)
variant = list_uris(f"http://{edge}/v1/streams/shop/index.m3u8?pin=1")[0]
for _ in range(10):
    time.sleep(0.9)
    listed = list_uris(variant)
    fetch_resource(urllib.parse.urljoin(variant, listed[max(listed)]))
subprocess.run(["nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }"], check=True)
if not harness.IS_CONTROL:
    subprocess.run(["nft", f"add rule inet cut output meta skgid {EDGE_GROUP_ID} drop"], check=True)
time.sleep(CUT_DURATION)
subprocess.run(["nft", "delete table inet cut"], check=True)
changes: dict[int, str] = {}
for _ in range(8):
    try:
        for number, uri in list_uris(variant).items():
            if listed.setdefault(number, uri) != uri:
                changes[number] = f"number {number} was {listed[number]} and is {uri}"
    except urllib.error.HTTPError as error:
        print("reload:", error.code, error.read().decode().strip())
    time.sleep(0.5)
harness.report_verdict([f"{len(changes)} URIs changed; {changes[max(changes)]}"] if changes else [], "no listed URI changed")
