"""Stock players wait in a full cluster while single viewers leave, and three large edges then start."""

import dataclasses
import math
import socket
import time

from hls_harness import Cluster, PlaylistPoller, fetch_url, list_variant_urls, start_thread

RETRY_PERIOD_SECONDS = 3  # retries are delayed to a multiple of this, which is within the 5 s that keep a position


def compute_next_period(instant: float) -> float:
    return math.ceil(instant / RETRY_PERIOD_SECONDS) * RETRY_PERIOD_SECONDS


def sleep_until(instant: float) -> None:
    time.sleep(max(instant - time.monotonic(), 0))


@dataclasses.dataclass
class QueueCase:
    player_count: int
    round_count: int
    departures_per_round: int
    added_edge_mbps: int
    stuck_parameter: str  # that the summary counts in the URLs of the players that stay queued
    retries_at_entry: bool = False
    drains_entry: bool = False
    drain_delay_seconds: float = 0
    poll_interval_seconds: float = 0.4


def check_admissions(cluster: Cluster, case: QueueCase) -> tuple[bool, str]:
    relay_url, entry_url = cluster.nodes["central-1"]["url"], f"{cluster.get_stream_url('shop')}/index.m3u8"
    token = cluster.create_token("publish", "shop")
    cluster.start_process([cluster.binary, "publish", "shop", "--clip", "--relay", relay_url, "--token", token], "publish")
    cluster.run_cli("watch", "shop", "--relay", relay_url, "--count", 3)
    for _ in range(4):
        cluster.fill_relays("shop")
        time.sleep(1)
    waiting_urls = dict.fromkeys(range(case.player_count), entry_url)

    def run_player(index: int) -> None:
        headers = {"User-Agent": f"Lavf/59.{index}"}
        while (response := fetch_url(waiting_urls[index], headers)).status != 200:
            waiting_urls[index] = entry_url if case.retries_at_entry else response.url
            sleep_until(compute_next_period(time.monotonic() + int(response.headers.get("Retry-After", 1))))
        del waiting_urls[index]
        PlaylistPoller(list_variant_urls(response)[-1], headers, interval_seconds=case.poll_interval_seconds)

    for index in range(case.player_count):
        start_thread(run_player, index)
    time.sleep(case.drain_delay_seconds)
    if case.drains_entry:
        cluster.run_cli("node", "drain", "edge-1", "--no-wait")
    for _ in range(case.round_count):
        sleep_until(compute_next_period(time.monotonic() + 1.5) - 1)
        for _ in range(case.departures_per_round):
            cluster.viewer_sockets.pop().shutdown(socket.SHUT_RDWR)
    time.sleep(2)
    if not waiting_urls:
        raise RuntimeError("no player was still queued when the edges started")
    for index in (4, 5, 6):
        cluster.add_relay(f"edge-{index}", case.added_edge_mbps)
    deadline = time.monotonic() + 24  # the longest hint is 15 s
    while waiting_urls and time.monotonic() < deadline:
        time.sleep(0.2)
    if (status := fetch_url(entry_url).status) != 200:
        raise RuntimeError(f"a newcomer got status {status}, expected 200")
    stuck_count = sum(case.stuck_parameter in url for url in list(waiting_urls.values()))
    summary = f"{len(waiting_urls)} of {case.player_count} players are still queued while a newcomer is admitted"
    return not waiting_urls, f"{summary}; {stuck_count} have {case.stuck_parameter}"
