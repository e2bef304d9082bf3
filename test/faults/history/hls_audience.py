"""HLS players of the synthetic stream shop."""

import collections
import http.client
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

errors: collections.Counter[str] = collections.Counter()


def fetch_resource(url: str) -> tuple[bytes, str]:
    """Returns the body, and the URL after redirects."""
    with urllib.request.urlopen(url, timeout=4) as response:
        return response.read(), response.url


def list_uris(url: str) -> list[str]:
    """Returns the URLs that the playlist at url lists."""
    body, url = fetch_resource(url)
    return [urllib.parse.urljoin(url, line) for line in body.decode().split() if not line.startswith("#")]


class Player:
    """Fetches the newest segments of one variant, from start_delay seconds after its admission. It changes the pathway after an error."""

    def __init__(self, address: str, variant_index: int, start_delay: float = 0) -> None:
        urls = list_uris(f"http://{address}/v1/streams/shop/index.m3u8")
        self.variants = [url for url in urls if url.endswith(f"/{variant_index}/live.m3u8")]
        self.segment_times: list[float] = []
        threading.Thread(target=self.watch_stream, args=(start_delay,), daemon=True).start()

    def watch_stream(self, start_delay: float) -> None:
        time.sleep(start_delay)
        cursor = 0
        while True:
            try:
                for url in list_uris(self.variants[0])[-2 if cursor else -1 :]:
                    name = url.rpartition("/")[2].removesuffix(".m4s")
                    if name.isdigit() and int(name) > cursor:
                        fetch_resource(url)
                        cursor = int(name)
                        self.segment_times.append(time.time())
            except (OSError, http.client.HTTPException) as error:
                errors[error.read().decode().strip()[:120] if isinstance(error, urllib.error.HTTPError) else repr(error)] += 1
                self.variants.append(self.variants.pop(0))
            time.sleep(0.5)
