#!/usr/bin/env python3
"""Every relay must give a segment the same discontinuity number (HL2), also when an encoder reconnects after a directory restore.

One player watches through the reconnect, and then its redundant variants are loaded. With CONTROL=1 there is no restore.
Usage: restore-splits-discontinuity-numbers.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import time

from hls_player import HLSPlayer, fetch_url
from operator_harness import (
    IS_CONTROL,
    deploy_cluster,
    list_acks,
    nodes,
    report_verdict,
    restore_directory,
    start_publisher,
    wait_until,
    wait_until_healthy,
)


def fetch_discontinuity_numbers(url: str) -> dict[int, int]:
    """Returns the discontinuity number of each media sequence number of the playlist at url, or {} after an error."""
    status, body, _ = fetch_url(url)
    numbers, media_number, discontinuity_number = {}, 0, 0
    for line in body.decode().splitlines() if status == 200 else []:
        if line.startswith("#EXT-X-MEDIA-SEQUENCE:"):
            media_number = int(line.split(":")[1])
        elif line.startswith("#EXT-X-DISCONTINUITY-SEQUENCE:"):
            discontinuity_number = int(line.split(":")[1])
        elif line == "#EXT-X-DISCONTINUITY":
            discontinuity_number += 1
        elif line and not line.startswith("#"):
            numbers[media_number] = discontinuity_number
            media_number += 1
    return numbers


deploy_cluster(("central-1", "central-2", "edge-1", "edge-2"))
publisher = start_publisher("shop", "--clip")
wait_until(lambda: len(list_acks(publisher)) >= 3, "acks")
player = HLSPlayer(nodes["edge-1"]["public"], "shop")
if not IS_CONTROL:
    restore_directory()
    wait_until_healthy()
time.sleep(3)
publisher.process.kill()
publisher = start_publisher("shop", "--clip")
wait_until(lambda: len(list_acks(publisher)) >= 15, "acks of the second epoch")
for variant in player.variants:
    wait_until(lambda: fetch_discontinuity_numbers(variant), "playlist")
playlists = [fetch_discontinuity_numbers(variant) for variant in player.variants]
media_number = max(set.intersection(*map(set, playlists)))
numbers = [playlist[media_number] for playlist in playlists]
report_verdict(
    [f"15 s after the reconnect, segment {media_number} has the discontinuity numbers {numbers} in one session's variants"]
    if len(set(numbers)) > 1
    else [],
    f"the variants agree: {numbers}",
)
