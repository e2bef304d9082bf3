#!/usr/bin/env python3
"""B2, HL1: a playlist lists the last segments of a show, or filler for them, before EXT-X-ENDLIST.

The holder of an HLS session freezes. After a timeout of 4 s (PLAYER_TIMEOUT) the player continues at a redundant variant.
The show ends 3 s after the freeze. Trigger: the stream's next show starts at once. CONTROL=1 starts no further show."""

import os
import signal
import subprocess
import time
import urllib.parse
import urllib.request

import harness

PLAYER_TIMEOUT = int(os.environ.get("PLAYER_TIMEOUT", "4"))


def fetch_resource(url: str) -> bytes:
    with urllib.request.urlopen(url, timeout=PLAYER_TIMEOUT) as response:
        return response.read()


def list_uris(playlist: str) -> list[str]:
    return [line for line in playlist.split() if not line.startswith("#")]


def get_end_number(playlist: str) -> int:
    """Returns the media sequence number that follows the last listed segment."""
    first_number = playlist.partition("#EXT-X-MEDIA-SEQUENCE:")[2].split()[:1]
    return int(first_number[0] if first_number else 0) + len(list_uris(playlist))


relay_ids = ("central-0", "central-1", "edge-0", "edge-1", "edge-2")
addresses = harness.deploy_cluster(relay_ids, 200)
duration = 11
command = [harness.BINARY, "publish", "shop", "--clip", "--duration", f"{duration}s", "--relay", f"http://{addresses[0]}"]
harness.processes["publisher"] = subprocess.Popen(
    [*command, "--token", harness.PUBLISH_TOKEN], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)
freeze_time = time.time() + 7.5
time.sleep(3)
variants = list_uris(fetch_resource(f"http://{addresses[2]}/v1/streams/shop/index.m3u8").decode())
while time.time() < freeze_time:
    playlist = fetch_resource(variants[0]).decode()
    fetch_resource(urllib.parse.urljoin(variants[0], list_uris(playlist)[-1]))
    time.sleep(0.9)
next_number = get_end_number(playlist)
holder_id = relay_ids[addresses.index(urllib.parse.urlsplit(variants[0]).netloc)]
os.kill(harness.processes[holder_id].pid, signal.SIGSTOP)
failover_time = time.time() + PLAYER_TIMEOUT
if harness.processes["publisher"].wait(20):
    raise RuntimeError("vokalo publish failed")
if not harness.IS_CONTROL:
    harness.processes["next-publisher"] = subprocess.Popen(
        [*command, "--token", harness.PUBLISH_TOKEN], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
time.sleep(max(failover_time - time.time(), 1))
while "#EXT-X-ENDLIST" not in (final_playlist := fetch_resource(variants[1]).decode()):
    time.sleep(0.5)
omitted_count = duration - 1 - (int(list_uris(playlist)[-1].removesuffix(".m4s")) & 0xFFFFFFFF)
listed_count = max(get_end_number(final_playlist) - next_number, 0)
summary = f"{omitted_count} acked segments follow the player's last; the redundant variant ends after {listed_count} segments or gaps"
if not listed_count:
    summary += f", with the playlist {final_playlist!r}"
harness.report_verdict([summary] if listed_count < omitted_count else [], summary)
