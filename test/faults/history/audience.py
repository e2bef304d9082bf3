"""Viewers that follow redirects, retry hints, handoffs and fallbacks as docs/viewer-protocol.md describes."""

import collections
import json
import random
import socket
import subprocess
import threading
import time
import urllib.parse
from typing import Any, BinaryIO, NamedTuple

import harness


class Response(NamedTuple):
    """status is 0 without an answer. refusal is set for an error status, and connection and reader for 200."""

    status: int
    address: str
    refusal: dict[str, Any]
    connection: socket.socket | None = None
    reader: BinaryIO | None = None


def start_relay(node_id: str, mbps: int) -> str:
    """Adds a relay to the deployed cluster, and returns its public address."""
    address = harness.define_relay(node_id, mbps)["public"]
    harness.start_node(node_id)
    harness.wait_until_ready([node_id])
    return address


def request_stream(address: str, stream: str, parameters: dict[str, Any]) -> Response:
    """Omits the parameters that are None, and follows up to 5 redirects."""
    target = f"/v1/streams/{stream}/live?" + urllib.parse.urlencode({k: v for k, v in parameters.items() if v is not None})
    try:
        for _ in range(6):
            host, port = address.split(":")
            connection = socket.create_connection((host, int(port)), timeout=3)
            connection.sendall(f"GET {target} HTTP/1.1\r\nHost: {address}\r\n\r\n".encode())
            reader = connection.makefile("rb")
            status, headers = int(reader.readline().split()[1]), {}
            while line := reader.readline().strip().decode():
                name, _, value = line.partition(": ")
                headers[name.lower()] = value
            if status == 200:
                return Response(status, address, {}, connection, reader)
            with connection, reader:
                if status != 307:
                    return Response(status, address, json.loads(reader.read(int(headers["content-length"]))))
            location = urllib.parse.urlsplit(headers["location"])
            address, target = location.netloc, f"{location.path}?{location.query}"
    except (OSError, IndexError):
        pass
    return Response(0, address, {})


class ResumingViewer:
    """One session over any number of connections. address is that of its relay, or None while it has no connection."""

    def __init__(self, entry_addresses: list[str], stream: str, **parameters: Any) -> None:
        self.entry_addresses, self.stream, self.parameters = entry_addresses, stream, parameters
        self.address: str | None = None
        self.ticket: str | None = None
        self.cursor: int | None = None
        self.rendition: int | None = None
        self.admission_time: float | None = None
        self.connection: socket.socket | None = None
        self.candidates: list[str] = []
        self.arrival_time, self.segment_time = time.time(), 0.0
        self.online_time = 0.0  # The viewer sends no request before this time.
        self.epoch = self.queued_join_count = self.queued_resume_count = self.missed_count = 0
        self.is_stopped = self.has_ended = False
        threading.Thread(target=self.watch_stream, daemon=True).start()

    def send_request(self, address: str, handoff_reason: str | None = None) -> Response:
        harness.sleep_until(self.online_time)
        return request_stream(
            address,
            self.stream,
            dict(self.parameters, ticket=self.ticket, after=self.cursor, current=self.rendition, handoff=handoff_reason),
        )

    def watch_stream(self) -> None:
        while not self.is_stopped:
            response = self.try_candidates()
            while response:
                response = self.read_response(response)
            self.address = None

    def try_candidates(self) -> Response | None:
        """Returns an acceptance, or None after the retry hint."""
        refusal: dict[str, Any] = {}
        for address in dict.fromkeys(self.candidates + random.sample(self.entry_addresses, len(self.entry_addresses))):
            response = self.send_request(address)
            if response.status == 200:
                return response
            if response.refusal.get("code") == "queued":
                refusal, self.ticket = response.refusal, response.refusal["ticket"]
                if not self.admission_time:
                    self.candidates = [response.address]
                    self.queued_join_count += 1
                    break
        if refusal and self.admission_time:
            self.queued_resume_count += 1
        time.sleep(refusal.get("retry_after_ms", 500) / 1000)
        return None

    def read_response(self, response: Response) -> Response | None:
        """Returns the response of a handoff's target, or None when the connection ends."""
        self.address, self.connection = response.address, response.connection
        self.admission_time = self.admission_time or time.time()
        response.connection.settimeout(1.5)
        with response.connection, response.reader:
            for record_type, body in harness.read_records(response.reader):
                if self.is_stopped:
                    break
                if record_type == 1:
                    session = json.loads(body)
                    if session["broadcast"]["epoch"] != self.epoch:
                        self.epoch, self.rendition = session["broadcast"]["epoch"], session["rendition"]
                    self.ticket = session["ticket"]
                    self.candidates = [url.removeprefix("http://") for url in session["fallbacks"] or []]
                elif record_type == 2 or record_type == 7 and body[9] & 2:
                    self.cursor, self.rendition, self.segment_time = int.from_bytes(body[:8], "big"), body[8], time.time()
                elif record_type == 3:
                    first, self.cursor = int.from_bytes(body[:8], "big"), int.from_bytes(body[8:16], "big")
                    self.missed_count += 0 if body[16] == 2 else self.cursor - first + 1
                elif record_type == 5:
                    handoff = json.loads(body)
                    target = self.send_request(handoff["url"].removeprefix("http://"), handoff["reason"])
                    if target.status == 200:
                        return target
                elif record_type == 6:
                    self.is_stopped = self.has_ended = True
        return None

    def close_connection(self) -> None:
        try:
            if self.connection:
                self.connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def stop_session(self) -> None:
        self.is_stopped = True
        self.close_connection()

    def set_rendition(self, name: str) -> None:
        """Resumes at the same relay with another rendition, as the browser player does."""
        self.parameters["rendition"], self.candidates = name, [self.address, *self.candidates] if self.address else self.candidates
        self.close_connection()


def fill_cluster(entry_addresses: list[str], streams: list[str], **parameters: Any) -> list[ResumingViewer]:
    """Adds viewers until 12 have been queued for 5 s, stops those, and returns the admitted ones."""
    viewers: list[ResumingViewer] = []
    added_time = time.time()
    while time.time() - added_time < 5:
        if len(viewers) > 1500:
            raise RuntimeError("the cluster has admitted 1,500 viewers, and is not full")
        if sum(not viewer.admission_time for viewer in viewers) < 12:
            viewers.append(ResumingViewer(entry_addresses, streams[len(viewers) % len(streams)], **parameters))
            added_time = time.time()
        time.sleep(0.01)
    for viewer in viewers:
        if not viewer.admission_time:
            viewer.stop_session()
    return [viewer for viewer in viewers if not viewer.is_stopped]


def count_by_relay(viewers: list[ResumingViewer], addresses: dict[str, str]) -> dict[str, int]:
    counts = collections.Counter(viewer.address for viewer in viewers)
    return {node_id: counts[address] for node_id, address in addresses.items()}


def check_failover(node_id: str, viewers: list[ResumingViewer], addresses: dict[str, str]) -> list[str]:
    """Kills the relay node_id, and returns the violations of VW5 and AD4 among the viewers that were attached before."""
    viewers = [viewer for viewer in viewers if viewer.address and not viewer.queued_resume_count]
    print("viewers before the kill:", count_by_relay(viewers, addresses))
    harness.kill_node(node_id)
    time.sleep(12)
    print("viewers 12 s later:", count_by_relay(viewers, addresses))
    queued_count = sum(viewer.queued_resume_count > 0 and time.time() - viewer.segment_time > 8 for viewer in viewers)
    return (
        [f"{queued_count} of {len(viewers)} admitted viewers are queued and have no video 12 s after the kill of {node_id}"]
        if queued_count
        else []
    )


class QueuedSeller(harness.Seller):
    """A seller that waits in the queue at address with its ticket, and then broadcasts in the background."""

    def __init__(self, address: str, stream: str, ladder: tuple[tuple[str, int], ...]) -> None:
        self.address, self.label, self.ladder, self.index, self.acked, self.error = address, stream, ladder, 0, set(), None
        self.refusal: dict[str, Any] = {}
        self.admission_time: float | None = None
        self.is_stopped = False
        self.path = f"/v1/streams/{stream}/ingest?pin=1"
        self.grant = json.loads(harness.send_request(address, "POST", self.path, harness.PUBLISH_TOKEN)[1])
        self.epoch = self.grant["epoch"]
        threading.Thread(target=self.run_broadcast, daemon=True).start()

    def run_broadcast(self) -> None:
        description = json.dumps(
            {"format": "synthetic", "renditions": [{"name": name, "bitrate": bitrate} for name, bitrate in self.ladder]}
        )
        headers = (
            f"Authorization: Bearer {harness.PUBLISH_TOKEN}\r\nConnection: Upgrade\r\nUpgrade: vokalo-ingest/1\r\n"
            f"Vokalo-Grant: {self.grant['grant']}\r\nVokalo-Broadcast: {description}\r\n"
        )
        while not self.is_stopped:
            ticket_query = "&ticket=" + self.refusal["ticket"] if "ticket" in self.refusal else ""
            try:
                status, self.connection, reader = harness.open_connection(self.address, self.path + ticket_query, headers)
            except (OSError, IndexError):
                return
            if status == 101:
                self.start_time = self.admission_time = time.time()
                harness.send_in_background(self, 120)
                return self.read_statuses(reader)
            with self.connection, reader:
                self.refusal = self.refusal | json.loads(reader.read1())
            time.sleep(self.refusal.get("retry_after_ms", 1000) / 1000)

    def wait_for_answer(self) -> bool:
        """Returns whether the seller was admitted."""
        harness.wait_until(lambda: self.admission_time or self.refusal, f"answer to the attach of {self.label}")
        return bool(self.admission_time)


def fill_with_sellers(address: str, stream_prefix: str, ladder: tuple[tuple[str, int], ...]) -> list[QueuedSeller]:
    """Adds sellers at address until one is queued, stops that one, and returns the others."""
    sellers: list[QueuedSeller] = []
    while (seller := QueuedSeller(address, f"{stream_prefix}-{len(sellers)}", ladder)).wait_for_answer():
        sellers.append(seller)
    seller.is_stopped = True
    return sellers


def list_local_ports(viewers: list[ResumingViewer]) -> list[int]:
    """Returns none while a viewer is between two connections."""
    try:
        return [viewer.connection.getsockname()[1] for viewer in viewers]
    except OSError:
        return []


def check_offline_period(viewers: list[ResumingViewer], duration: float) -> list[str]:
    """Takes the network of viewers for duration seconds, and returns the violations of AD4 10 s later."""
    ports = ", ".join(map(str, harness.wait_until(lambda: list_local_ports(viewers), "connection of every viewer")))
    online_time = time.time() + duration
    for viewer in viewers:
        viewer.online_time = online_time
    subprocess.run(
        [
            "nft",
            "add table inet cut; add chain inet cut input { type filter hook input priority 0; }; "
            f"add rule inet cut input tcp dport {{ {ports} }} drop; add rule inet cut input tcp sport {{ {ports} }} drop",
        ],
        check=True,
    )
    harness.sleep_until(online_time - 0.1)
    subprocess.run(["nft", "delete table inet cut"], check=True)
    time.sleep(10)
    queued_count = sum(viewer.queued_resume_count > 0 and not viewer.address for viewer in viewers)
    return (
        [f"{queued_count} of {len(viewers)} viewers that were offline for {duration} s are still queued 10 s later"] if queued_count else []
    )
