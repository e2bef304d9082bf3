#!/usr/bin/env python3
"""B2, HL1: a playlist lists the last segments of a show, or filler for them, before EXT-X-ENDLIST.

The holder of an HLS session freezes. After a timeout of 4 s (PLAYER_TIMEOUT) the player continues at a redundant variant.
The show ends 3 s after the freeze. Trigger: the stream's next show starts at once. CONTROL=1 starts no further show."""

import os
import re
import signal
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request

import harness

PLAYER_TIMEOUT = int(os.environ.get("PLAYER_TIMEOUT", "4"))


def fetch_resource(url: str) -> bytes:
    with urllib.request.urlopen(url, timeout=PLAYER_TIMEOUT) as response:
        return response.read()


def join_stream(url: str, deadline: float) -> bytes:
    """Follows the retry hints of a relay that lacks CPU, or of a stream that is not on air yet."""
    while True:
        try:
            return fetch_resource(url)
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (404, 503) or time.time() > deadline:
                raise
            time.sleep(int(refusal.headers["Retry-After"]))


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
    [*command, "--token", harness.PUBLISH_TOKEN], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
)
freeze_time = time.time() + 7.5
time.sleep(3)
variants = list_uris(join_stream(f"http://{addresses[2]}/v1/streams/shop/index.m3u8", freeze_time).decode())
playlist = ""
while not playlist or time.time() < freeze_time:
    playlist = fetch_resource(variants[0]).decode()
    fetch_resource(urllib.parse.urljoin(variants[0], list_uris(playlist)[-1]))
    time.sleep(0.9)
next_number = get_end_number(playlist)
holder_id = relay_ids[addresses.index(urllib.parse.urlsplit(variants[0]).netloc)]
os.kill(harness.processes[holder_id].pid, signal.SIGSTOP)
failover_time = time.time() + PLAYER_TIMEOUT
output = harness.processes["publisher"].communicate(timeout=20)[0]
if harness.processes["publisher"].returncode:
    raise RuntimeError(f"vokalo publish failed: {output}")
# --duration includes the publisher's start, so a slow one sends fewer segments.
last_index = min(duration - 1, max(map(int, re.findall(r" acked \d+\.(\d+)$", output, re.MULTILINE))))
if not harness.IS_CONTROL:
    harness.processes["next-publisher"] = subprocess.Popen(
        [*command, "--token", harness.PUBLISH_TOKEN], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
time.sleep(max(failover_time - time.time(), 1))
while "#EXT-X-ENDLIST" not in (final_playlist := fetch_resource(variants[1]).decode()):
    time.sleep(0.5)
omitted_count = last_index - (int(list_uris(playlist)[-1].removesuffix(".m4s")) & 0xFFFFFFFF)
if omitted_count <= 0:
    raise RuntimeError("the player had the show's last segment before the freeze")
listed_count = max(get_end_number(final_playlist) - next_number, 0)
summary = f"{omitted_count} acked segments follow the player's last; the redundant variant ends after {listed_count} segments or gaps"
if not listed_count:
    summary += f", with the playlist {final_playlist!r}"
harness.report_verdict([summary] if listed_count < omitted_count else [], summary)
