"""A cluster of many small edges, each in a region of its own, so that every edge subscribes to every stream that it serves."""

import time
from typing import Any

import harness
from audience import ResumingViewer


def deploy_regions(central_mbps: int, edge_count: int, edge_mbps: int, origin_mbps: int = 500) -> tuple[list[str], list[str]]:
    """Returns the public addresses of three central relays, and those of the edges."""
    central_addresses = harness.deploy_cluster(("central-0", "central-1", "central-2"), central_mbps, origin_mbps)
    edge_addresses = []
    for index in range(edge_count):
        edge_addresses.append(harness.define_relay(f"edge-{index}", edge_mbps, region=f"region-{index}")["public"])
        harness.start_node(f"edge-{index}")
    harness.wait_until_ready()
    time.sleep(2)
    return central_addresses, edge_addresses


def add_viewers(edge_addresses: list[str], streams: list[str], duration: float, **parameters: Any) -> list[ResumingViewer]:
    """Starts one viewer of each stream at each edge, evenly over duration seconds."""
    viewers = []
    for address in edge_addresses:
        for stream in streams:
            viewers.append(ResumingViewer([address], stream, **parameters))
            time.sleep(duration / len(edge_addresses) / len(streams))
    return viewers


def check_delivery(viewers: list[ResumingViewer], duration: float, circumstance: str) -> list[str]:
    """Watches viewers for duration seconds, and returns their violations of promises 3 and 4 since their admission."""
    stalled: set[ResumingViewer] = set()
    deadline = time.time() + duration
    while time.time() < deadline:
        stalled.update(viewer for viewer in viewers if time.time() - viewer.segment_time > 4)
        time.sleep(0.1)
    affected = [viewer for viewer in viewers if viewer in stalled or viewer.missed_count or viewer.queued_resume_count]
    without_video_count = sum(time.time() - viewer.segment_time > 4 for viewer in viewers)
    print(harness.run_binary("status", check=False).stdout.decode())
    if not affected:
        return []
    return [
        f"{len(affected)} of {len(viewers)} admitted viewers missed segments {circumstance} "
        f"({sum(viewer.missed_count for viewer in viewers)} in gap records), "
        f"{sum(viewer.queued_resume_count > 0 for viewer in viewers)} were queued, and {without_video_count} still have no video"
    ]


def list_healthy(viewers: list[ResumingViewer]) -> list[ResumingViewer]:
    """Returns the viewers that are playing and have missed nothing."""
    return [viewer for viewer in viewers if time.time() - viewer.segment_time < 2 and not viewer.missed_count + viewer.queued_resume_count]
