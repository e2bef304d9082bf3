"""A native fmp4 broadcaster that records the cues that its gateway sends."""

from __future__ import annotations

import http.client
import json
import threading
import time
from collections.abc import Callable
from typing import BinaryIO

from storage_harness import ADMIN_ADDRESSES, LOW, Broadcaster, open_connection, read_records, tokens

CUE_RECORD, END_RECORD = 21, 26


class CueBroadcaster(Broadcaster):
    def __init__(self, address: str, stream: str) -> None:
        super().__init__(address, stream, "media", (LOW,))
        self.titles = []
        self.attach().send_in_background(100)

    def try_attach(self, query: str = "", grant_header: str = "Vokalo-Grant") -> int:
        description = json.dumps({"format": "fmp4", "renditions": [{"name": n, "bitrate": b} for n, b in self.ladder]})
        headers = (
            f"Authorization: Bearer {tokens['publish']}\r\nConnection: Upgrade\r\nUpgrade: vokalo-ingest/1\r\n"
            f"{grant_header}: {self.grant['grant']}\r\nVokalo-Broadcast: {description}\r\n"
        )
        status, self.connection, reader = open_connection(self.address, f"/v1/streams/{self.stream}/ingest?pin=1{query}", headers)
        if status == 101:
            self.start_time, self.reader_thread = time.time(), threading.Thread(target=self.read_statuses, args=(reader,), daemon=True)
            self.reader_thread.start()
        return status

    def read_statuses(self, reader: BinaryIO) -> None:
        for record_type, body in read_records(reader):
            if record_type == CUE_RECORD:
                self.titles.append(json.loads(json.loads(body)["data"])["title"])

    def end_show(self) -> None:
        """Sends the end record, and waits for the gateway to close."""
        self.error = "ended"
        self.send_record(END_RECORD)
        self.reader_thread.join(3)


def post_cue(stream: str, title: str) -> int:
    connection = http.client.HTTPConnection(ADMIN_ADDRESSES["directory-0"], timeout=20)
    connection.request("POST", f"/v1/streams/{stream}/cues", json.dumps({"title": title}), {"Authorization": "Bearer " + tokens["publish"]})
    return connection.getresponse().status


def run_streams(run_stream: Callable[[str], object], stream_count: int) -> list:
    """Returns the results of run_stream. The starts are spread over 4 s, the period of a gateway's report of streams."""
    results, threads = [], []
    for index in range(stream_count):
        threads.append(threading.Thread(target=lambda stream: results.append(run_stream(stream)), args=(f"shop-{index}",)))
        threads[-1].start()
        time.sleep(4 / stream_count)
    for thread in threads:
        thread.join()
    if len(results) != stream_count:
        raise RuntimeError(f"{len(results)} of {stream_count} streams have a result")
    return results
