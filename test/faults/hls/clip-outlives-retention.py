#!/usr/bin/env python3
"""A seller has four shows: one with a clip, one that is kept, one that is deleted and one without an order. While players fetch the clip,
a synthetic stream drives retention past them, halls are killed, a hall loses its disk, and the central relays freeze or are killed in turn.

Every answer for the clip must have its first bytes or be 503. At the end each hall alone must have the clip and the kept show, and neither the others.
"""

import collections
import json
import random
import shutil
import signal
import threading
import time
import urllib.parse

from hls_harness import IS_CONTROL, Cluster, fetch_url, run_case, start_thread, wait_until

RETENTION_SECONDS, PLAYER_COUNT = 45, 8


def run_order(cluster: Cluster, *arguments: str) -> dict:
    def try_order() -> dict | None:
        result = cluster.run_cli("stream", *arguments, "--json", "--admin", f"http://{cluster.admin_address}", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else print(result.stderr.strip())

    return wait_until(try_order, f"stream {arguments[0]}", 20, 0.5)


def fetch_body(url: str) -> tuple[int, bytes]:
    response = wait_until(lambda: (answer := fetch_url(url)).status != 503 and answer, "an answer other than 503", 60, 0.3)
    return response.status, response.body


def list_log_files(cluster: Cluster) -> set[str]:
    return {str(path) for path in cluster.directory.glob("origin-*/**/*.log")}


def apply_faults(cluster: Cluster, generator: random.Random) -> None:
    hall, central = f"origin-{generator.choice('ab')}", f"central-{generator.choice('12')}"
    cluster.kill_node(hall)
    cluster.start_node(hall)
    cluster.wait_until_ready(hall)
    if generator.random() < 0.5:
        cluster.signal_node(central, signal.SIGSTOP)
        time.sleep(3)
    cluster.kill_node(central)
    cluster.start_node(central)
    cluster.wait_until_ready(central)


def check_recordings(cluster: Cluster) -> tuple[bool, str]:
    video, token = cluster.encode_clip("clip.mp4", 6), cluster.create_token("replay", "shop")
    base = f"{cluster.get_stream_url('shop')}/recordings"
    shows = []
    for index in range(4):
        cluster.publish_file("shop", video).wait(60)
        info = cluster.list_broadcasts("shop", token)[0]
        shows.append(str(info["show"]))
        if index == 0:
            start = info["start_time"]
            end = json.loads(fetch_body(f"{base}/{token}/latest/cues.json")[1])["end"]
            clip = run_order(cluster, "clip", "shop", "--start", start, "--end", end)["id"]
    run_order(cluster, "keep", "shop", "--show", shows[1])
    run_order(cluster, "delete-recordings", "shop", "--show", shows[2], "--yes")
    clip_url = f"{base}/{cluster.run_cli('token', 'clip', 'shop', clip).stdout.strip()}/clip-{clip}/"
    lines = fetch_body(clip_url + "index.m3u8")[1].decode().split()
    urls = [urllib.parse.urljoin(clip_url, line) for line in lines if line[0] != "#"]
    urls += [clip_url + "index.m3u8", clip_url + "video.mp4", f"{base}/{token}/show-{shows[1]}/video.mp4"]
    expected = {url: fetch_body(url) for url in urls}
    outcomes, is_over = collections.Counter(), threading.Event()

    def play_clip() -> None:
        while not is_over.wait(0.2):
            response = fetch_url(url := random.choice(urls[:-2]))
            outcomes["right" if (response.status, response.body) == expected[url] else response.status] += 1

    players = [start_thread(play_clip) for _ in range(PLAYER_COUNT)]
    bulk_options = ["--token", cluster.create_token("publish", "bulk"), "--kbps", "26000,27000,28000"]
    cluster.start_process([cluster.binary, "publish", "bulk", "--relay", cluster.nodes["central-3"]["url"], *bulk_options], "bulk")
    generator = random.Random(1)
    for _ in range(2):  # the second round expires the copies of the first
        files = list_log_files(cluster)
        deadline = time.monotonic() + 120
        while files & list_log_files(cluster) and time.monotonic() < deadline:
            if not IS_CONTROL:
                apply_faults(cluster, generator)
            time.sleep(generator.uniform(2, 12))
    if not IS_CONTROL:
        cluster.kill_node("origin-a")
        shutil.rmtree(next((cluster.directory / "origin-a").rglob("*.log")).parent)
        cluster.start_node("origin-a")
        cluster.wait_until_ready("origin-a")
    is_over.set()
    for player in players:
        player.join()

    failures = [f"{count} answers with status {status}" for status, count in outcomes.items() if status not in ("right", 503)]
    for hall in ("origin-b", "origin-a"):
        cluster.kill_node(hall)
        for url in urls[-3:]:
            if fetch_body(url) != expected[url] or expected[url][0] != 200:
                failures.append(f"without {hall}, {url.split('/')[-2:]} differs")
        for show in shows[2:]:
            if (status := fetch_body(f"{base}/{token}/show-{show}/video.mp4")[0]) != 404:
                failures.append(f"without {hall}, show {show} has status {status}")
        cluster.start_node(hall)
        cluster.wait_until_ready(hall)
    return not failures and outcomes["right"] > 0, f"the players got {dict(outcomes)}; failures: {failures}"


run_case(
    check_recordings,
    relays=(("central-1", 1000), ("central-2", 1000), ("central-3", 1000), ("edge-1", 200)),
    origin_settings=f", retention: {RETENTION_SECONDS}s",
)
