"""A native publisher of the format fmp4 whose payloads have HLS numbers and no samples."""

import struct
import threading
import time

from access_harness import Broadcaster, issue_token, wait_until

PENDING_RECORD = 25


def encode_box(name: bytes, content: bytes = b"") -> bytes:
    return struct.pack(">I", 8 + len(content)) + name + content


class NumberedPublisher(Broadcaster):
    """Attaches at once. sent_numbers has the media sequence number of each segment by index."""

    def __init__(self, address: str, stream: str, token: str = "", grant: dict | None = None, bitrate: int = 64000) -> None:
        super().__init__(address, stream, token or issue_token("publish", stream), [{"name": "main", "bitrate": bitrate}], "fmp4", grant)
        wait_until(lambda: self.session, "session record")
        self.sent_numbers: list[int] = []
        self.pause_seconds = 0.0
        self.start_time = time.time()

    def start_numbering(self, first_number: int) -> None:
        threading.Thread(target=self.send_segments, args=(first_number,), daemon=True).start()

    def send_segments(self, first_number: int) -> None:
        """Sends a segment each second. An increase of pause_seconds delays the capture, and is not stated in the payload."""
        while not self.is_closed:
            index = len(self.sent_numbers)
            capture_time = self.start_time + self.pause_seconds + index
            while (remaining_seconds := capture_time + 1 - time.time()) > 0:
                self.send_record(PENDING_RECORD, bytes(2))  # empty, so that the connection is not silent
                time.sleep(min(remaining_seconds, 0.5))
            fields = struct.pack(">IQQQ", 1 << 24, index * 10**6, first_number + index, self.session["epoch"])
            payload = encode_box(b"ftyp") + encode_box(b"moov") + encode_box(b"uuid", b"vokalo.live/segm" + fields) + encode_box(b"mdat")
            self.sent_numbers.append(first_number + index)
            self.send_chunk(index, int(capture_time * 1e6), [payload])
