#!/usr/bin/env python3
"""A stock HLS player that retries at the same relay at each Retry-After must keep its position in the queue (HL8, AD3).

The position is the time since the first arrival, which each refusal's ticket records. The control's players pass that ticket on.
"""

import base64
import json
import socket
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, fetch_url, list_variant_urls, run_case, start_thread

PLAYER_COUNT = 12


def get_waited_seconds(refusal: dict) -> float:
    return (int.from_bytes(base64.urlsafe_b64decode(refusal["ticket"])[14:17], "big") - refusal["retry_after_ms"]) / 1000


def check_positions(cluster: Cluster) -> tuple[bool, str]:
    cluster.start_process(
        [
            cluster.binary,
            "publish",
            "shop",
            "--clip",
            "--relay",
            cluster.nodes["central-1"]["url"],
            "--token",
            cluster.create_token("publish", "shop"),
        ],
        "publish",
    )
    cluster.run_cli("watch", "shop", "--relay", cluster.nodes["central-1"]["url"], "--count", 3)
    for _ in range(4):
        cluster.fill_relays("shop")
        time.sleep(1)
    deadline = time.monotonic() + 45
    reset_players: set[int] = set()
    consistent_waits: list[float] = []

    def run_player(index: int) -> None:
        arrived_at, query, was_redirected = time.monotonic(), "", False
        while time.monotonic() < deadline:
            response = fetch_url(f"{cluster.get_stream_url('shop')}/index.m3u8{query}", {"User-Agent": f"Player/{index}"})
            if response.status == 200:
                urls = list_variant_urls(response)
                PlaylistPoller(urls[len(urls) // 3 - 1])
                return
            refusal = json.loads(response.body)
            if refusal["code"] == "queued":
                waited, expected = get_waited_seconds(refusal), time.monotonic() - arrived_at
                if abs(waited - expected) < 2:
                    consistent_waits.append(waited)
                elif index not in reset_players:
                    reset_players.add(index)
                    print(
                        f"player {index} has waited {expected:.1f} s, and its ticket says {waited:.1f} s; previous request redirected: {was_redirected}"
                    )
                query = f"?ticket={refusal['ticket']}" if IS_CONTROL else ""
            was_redirected = "hops=" in response.url
            time.sleep(int(response.headers["Retry-After"]))

    threads = []
    for index in range(PLAYER_COUNT):
        threads.append(start_thread(run_player, index))
        time.sleep(0.1)
    for _ in range(3):  # a viewer leaves another relay
        time.sleep(10)
        cluster.viewer_sockets.pop().shutdown(socket.SHUT_RDWR)
    for thread in threads:
        thread.join()
    if max(consistent_waits, default=0) < 5:
        raise RuntimeError("no ticket has a wait that matches the clock; get_waited_seconds must follow auth.SignTicket")
    return not reset_players, f"{len(reset_players)} of {PLAYER_COUNT} punctual players were sent to the end of the queue within 45 s"


run_case(check_positions, relays=(("central-1", 10), ("central-2", 10), ("edge-1", 10), ("edge-2", 20), ("edge-3", 20)))
