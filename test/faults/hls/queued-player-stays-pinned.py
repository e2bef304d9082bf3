#!/usr/bin/env python3
"""HL8, AD3: a queued stock player is admitted once the cluster has capacity, and not after later newcomers.

The players retry at the URL that answered, as ffmpeg does with -reconnect_on_http_error. Single viewers leave other relays, so several
players are redirected for one vacancy. Three large edges then start. CONTROL=1: the players retry at the original URL.
"""

import math
import socket
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, list_variant_urls, run_case, start_thread

PLAYER_COUNT = 50
RETRY_PERIOD_SECONDS = 3  # retries are delayed to a multiple of this, which is within the 5 s that keep a position


def compute_next_period(instant: float) -> float:
    return math.ceil(instant / RETRY_PERIOD_SECONDS) * RETRY_PERIOD_SECONDS


def sleep_until(instant: float) -> None:
    time.sleep(max(instant - time.monotonic(), 0))


def check_admissions(cluster: Cluster) -> tuple[bool, str]:
    relay_url, entry_url = cluster.nodes["central-1"]["url"], f"{cluster.get_stream_url('shop')}/index.m3u8"
    token = cluster.create_token("publish", "shop")
    cluster.start_process([cluster.binary, "publish", "shop", "--clip", "--relay", relay_url, "--token", token], "publish")
    cluster.run_cli("watch", "shop", "--relay", relay_url, "--count", 3)
    for _ in range(4):
        cluster.fill_relays("shop")
        time.sleep(1)
    waiting_urls = dict.fromkeys(range(PLAYER_COUNT), entry_url)

    def run_player(index: int) -> None:
        headers = {"User-Agent": f"Lavf/59.{index}"}
        while (response := fetch_url(waiting_urls[index], headers)).status != 200:
            waiting_urls[index] = entry_url if IS_CONTROL else response.url
            sleep_until(compute_next_period(time.monotonic() + int(response.headers.get("Retry-After", 1))))
        del waiting_urls[index]
        PlaylistPoller(list_variant_urls(response)[-1], headers)

    for index in range(PLAYER_COUNT):
        start_thread(run_player, index)
    for _ in range(9):
        sleep_until(compute_next_period(time.monotonic() + 1.5) - 1)
        cluster.viewer_sockets.pop().shutdown(socket.SHUT_RDWR)
    time.sleep(2)
    if not waiting_urls:
        raise RuntimeError("no player was still queued when the edges started")
    for index in (4, 5, 6):
        cluster.add_relay(f"edge-{index}", 200)
    deadline = time.monotonic() + 24  # the longest hint is 15 s
    while waiting_urls and time.monotonic() < deadline:
        time.sleep(0.2)
    if (status := fetch_url(entry_url).status) != 200:
        raise RuntimeError(f"a newcomer got status {status}, expected 200")
    pinned_count = sum("pin=1" in url for url in list(waiting_urls.values()))
    summary = f"{len(waiting_urls)} of {PLAYER_COUNT} players are still queued while a newcomer is admitted; {pinned_count} have pin=1"
    return not waiting_urls, summary


run_case(check_admissions, relays=(("central-1", 10), ("central-2", 10), ("edge-1", 10), ("edge-2", 20), ("edge-3", 20)))
