#!/usr/bin/env python3
"""After a show has been deleted, an origin of 0001eadc would serve it. It must not start, on its own disk or on an empty one.
Before that order it must. CONTROL=1 deletes nothing, and expects every start to succeed.
"""

import os
import shutil

from hls_harness import IS_CONTROL, Cluster, run_case

import launcher

HALL = "origin-a"


def starts_after_rollback(cluster: Cluster, erases_disk: bool) -> bool:
    """Leaves the hall running this release."""
    cluster.kill_node(HALL)
    if erases_disk:
        shutil.rmtree(cluster.directory / HALL)
    cluster.nodes[HALL]["binary"] = os.environ["LATEST_RELEASE_BINARY"]
    process = launcher.start_node(HALL)
    launcher.wait_until(lambda: process.poll() is not None or launcher.is_ready(HALL), "the exit or the readiness of the origin")
    has_started = process.poll() is None
    if not has_started:
        print(launcher.read_log(HALL).splitlines()[-1])
    cluster.kill_node(HALL)
    cluster.start_node(HALL)
    cluster.wait_until_ready(HALL)
    return has_started


def check_rollbacks(cluster: Cluster) -> tuple[bool, str]:
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 2)).wait(60)
    show = cluster.list_broadcasts("shop", cluster.create_token("replay", "shop"))[0]["show"]
    starts = [starts_after_rollback(cluster, False)]
    if not IS_CONTROL:
        cluster.run_cli("stream", "delete-recordings", "shop", "--show", show, "--yes", "--admin", f"http://{cluster.admin_address}")
    starts += [starts_after_rollback(cluster, erases_disk) for erases_disk in (False, True)]
    return starts == [True, IS_CONTROL, IS_CONTROL], f"it started before the deletion, after it, and on an empty disk: {starts}"


run_case(check_rollbacks, relays=(("central-1", 200), ("edge-1", 200)))
