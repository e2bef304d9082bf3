#!/usr/bin/env python3
"""ST17, ST18: a seller has four shows: with a clip, kept, deleted and without an order. Their URLs must give the same bytes after the
halls have freed them into SeaweedFS. A deletion must remove a show's objects, and retention all but those of the clip and the kept show.
While the storage is paused, the status must name that, and a new show must be acknowledged and replay.
"""

import json
import signal
import urllib.parse

from hls_harness import Cluster, fetch_url, run_case, wait_until

import launcher
import seaweedfs

RETENTION_SECONDS = 30


def run_admin(cluster: Cluster, *arguments: str) -> dict:
    return json.loads(cluster.run_cli(*arguments, "--json", "--admin", f"http://{cluster.admin_address}", check=False).stdout)


def fetch_body(url: str) -> tuple[int, bytes]:
    response = wait_until(lambda: (answer := fetch_url(url)).status != 503 and answer, "an answer other than 503", 30, 0.3)
    return response.status, response.body


def list_archived_epochs() -> set[int]:
    return {int(path.split("/")[-2]) for path in seaweedfs.list_objects()}


def check_archive(cluster: Cluster) -> tuple[bool, str]:
    video, token = cluster.encode_clip("clip.mp4", 3, (("160x90", "100k"), ("320x180", "300k"))), cluster.create_token("replay", "shop")
    base, failures = f"{cluster.get_stream_url('shop')}/recordings", []

    def record_show() -> dict:
        if cluster.publish_file("shop", video).wait(60) != 0:
            failures.append("a show was not acknowledged")
        return cluster.list_broadcasts("shop", token)[0]

    def list_urls(playlist_url: str) -> list[str]:
        lines = fetch_body(playlist_url)[1].decode().split()
        names = ["video.mp4", "renditions.m3u8", "cues.json", *(line for line in lines if line[0] != "#")]
        return [playlist_url, *(urllib.parse.urljoin(playlist_url, name) for name in names)]

    def compare_answers(urls: list[str], phase: str) -> None:
        for node_id in ("central-1", "edge-1"):  # which empties their caches
            cluster.kill_node(node_id)
            cluster.start_node(node_id)
        cluster.wait_until_ready("central-1", "edge-1")
        failures.extend(
            f"{phase}, {url.split('/')[-2:]} differs" for url in urls if fetch_body(url) != expected[url] or expected[url][0] != 200
        )

    # Without a bucket nothing is freed, so these answers come from the logs.
    clipped, kept, deleted, plain = shows = [record_show() for _ in range(4)]
    urls = {info["show"]: list_urls(f"{base}/{token}/show-{info['show']}/index.m3u8") for info in shows}
    expected = {url: fetch_body(url) for listed in urls.values() for url in listed}
    if "archive_failing" not in json.dumps(run_admin(cluster, "status")):
        failures.append("the status does not report the missing bucket")
    seaweedfs.create_bucket()
    wait_until(lambda: not list(cluster.directory.glob("origin-*/segments/*.log")), "the halls to free their logs", 60)
    dates = json.loads(fetch_body(f"{base}/{token}/show-{clipped['show']}/cues.json")[1])
    clip = run_admin(cluster, "stream", "clip", "shop", "--show", str(clipped["show"]), "--start", dates["start"], "--end", dates["end"])[
        "id"
    ]
    clip_url = f"{base}/{cluster.run_cli('token', 'clip', 'shop', clip).stdout.strip()}/clip-{clip}/video.mp4"
    expected[clip_url] = expected[urls[clipped["show"]][1]]
    run_admin(cluster, "stream", "keep", "shop", "--show", str(kept["show"]))
    compare_answers(list(expected), "from the archive")

    run_admin(cluster, "stream", "delete-recordings", "shop", "--show", str(deleted["show"]), "--yes")
    failures.extend(f"{url.split('/')[-2:]} outlives its deletion" for url in urls[deleted["show"]] if fetch_body(url)[0] != 404)
    wait_until(lambda: not run_admin(cluster, "stream", "deletion", "shop")["unerased_origins"], "the erasure")
    if deleted["broadcast"]["epoch"] in list_archived_epochs():
        failures.append("the bucket has objects of a show that is reported as erased")

    launcher.processes[seaweedfs.NAME].send_signal(signal.SIGSTOP)
    if fetch_body(f"{base}/{token}/show-{record_show()['show']}/video.mp4")[0] != 200:
        failures.append("a new show does not replay while the storage is paused")
    launcher.processes[seaweedfs.NAME].send_signal(signal.SIGCONT)

    kept_epochs = {info["broadcast"]["epoch"] for info in (clipped, kept)}
    wait_until(lambda: list_archived_epochs() <= kept_epochs, "retention in the bucket", 4 * RETENTION_SECONDS, 1)
    compare_answers([clip_url, *urls[kept["show"]]], "after retention")
    failures.extend(f"{url.split('/')[-2:]} outlives retention" for url in urls[plain["show"]] if fetch_body(url)[0] != 404)
    return not failures, f"{len(expected)} URLs were compared; failures: {failures}"


seaweedfs.start_server()
run_case(
    check_archive,
    relays=(("central-1", 1000), ("edge-1", 200)),
    origin_settings=f", retention: {RETENTION_SECONDS}s, {seaweedfs.format_origin_settings('1s')}",
)
