#!/usr/bin/env python3
"""Many RTMP encoders stop cleanly, and do not start again. After the stop window, each show must end: its viewer gets the end
record (VW9), and the webhook stream.ended has the reason `publisher` (OP13, OP14). No fault is injected. It is a race.

The control publishes with `vokalo publish --input`, which ends its show without a stop window.
"""

import http.server
import json
import subprocess
import time

from hls_harness import IS_CONTROL, Cluster, run_case, start_thread, wait_until

STREAM_COUNT = 120
end_reasons: dict[str, str] = {}


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for event in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]:
            if event["type"] == "stream.ended":
                end_reasons[event["stream"]] = event["reason"]
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *arguments: object) -> None:
        pass


def enable_webhooks(cluster: Cluster) -> None:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler)
    start_thread(server.serve_forever)
    path = cluster.directory / "directory-1.yaml"
    setting = f"webhooks: [{{url: 'http://127.0.0.1:{server.server_port}/', secret: 0123456789abcdef0123}}]"
    path.write_text(path.read_text().replace("directory: {", f"directory: {{{setting}, "))
    cluster.kill_node("directory-1")
    cluster.start_node("directory-1")
    cluster.wait_until_ready(*cluster.nodes)
    wait_until(lambda: cluster.run_cli("status", check=False).returncode == 0, "successful `vokalo status`")


def check_ends(cluster: Cluster) -> tuple[bool, str]:
    enable_webhooks(cluster)
    clip = cluster.encode_clip("clip.mp4", 5, (("160x90", "60k"),))
    encoders: list[subprocess.Popen] = []
    viewers: dict[str, subprocess.Popen] = {}
    for stream in (f"shop-{index}" for index in range(STREAM_COUNT)):
        viewers[stream] = cluster.start_process([cluster.binary, "watch", stream, "--relay", cluster.nodes["edge-1"]["url"]], stream)
        encoders.append((cluster.publish_file if IS_CONTROL else cluster.publish_rtmp)(stream, clip))
        time.sleep(0.08)
    if any(encoder.wait() for encoder in encoders):
        raise RuntimeError("an encoder failed")
    time.sleep(18)  # the stop window and its allowance are 12 s, and a webhook is at most 3 s late
    played_streams = [stream for stream in viewers if "segment" in (cluster.directory / f"{stream}.log").read_text()]
    if len(played_streams) < STREAM_COUNT / 2:
        raise RuntimeError(f"only {len(played_streams)} of {STREAM_COUNT} streams were played")
    waiting_streams = [stream for stream in played_streams if viewers[stream].poll() is None]
    open_streams = [stream for stream in played_streams if end_reasons.get(stream) != "publisher"]
    summary = f"of {len(played_streams)} shows, no end record at the viewer: {waiting_streams}; no webhook stream.ended: {open_streams}"
    return not waiting_streams and not open_streams, summary


run_case(check_ends, relays=(("central-1", 1000), ("edge-1", 1000)))
