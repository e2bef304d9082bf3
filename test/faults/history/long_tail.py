"""A cluster whose parents carry a sale and a long tail of streams with few viewers each."""

import os
import time

import harness
from audience import ResumingViewer, start_relay
from harness import HIGH, Seller, send_in_background

SALE = os.environ.get("SALE", "sale")


def deploy_sale(
    central_mbps: int, stream_count: int, viewers_per_stream: int = 1, edge_mbps: int = 30
) -> tuple[dict[str, str], list[ResumingViewer]]:
    """Starts two central relays and four edges. Returns the edges' addresses by ID, and the admitted viewers."""
    harness.deploy_cluster(relay_mbps=central_mbps)
    edges = {f"edge-{index}": start_relay(f"edge-{index}", edge_mbps) for index in range(4)}
    addresses = list(edges.values())
    time.sleep(3)
    streams = [f"stream-{index}" for index in range(stream_count)]
    for index, stream in enumerate([SALE, *streams]):
        send_in_background(Seller(addresses[index % 2], stream, stream, (HIGH,)), 200)
    time.sleep(1.5)
    viewers = [ResumingViewer([address], SALE, pin=1) for address in addresses]
    for index, stream in enumerate(streams):
        time.sleep(0.2)
        viewers += [ResumingViewer([addresses[index % 4]], stream, pin=1) for _ in range(viewers_per_stream)]
    time.sleep(7)
    for viewer in viewers:
        if viewer.admission_time:
            del viewer.parameters["pin"]
    viewers = [viewer for viewer in viewers if viewer.admission_time]
    print(f"{len({viewer.stream for viewer in viewers}) - 1} of {stream_count} streams of the long tail have their viewer")
    return edges, viewers


def print_status() -> None:
    print(harness.run_binary("status", check=False).stdout.decode(), flush=True)
