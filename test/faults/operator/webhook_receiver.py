"""A webhook receiver on loopback, for clusters of operator_harness."""

import http.server
import json
import threading
from typing import Any

from operator_harness import REPLICAS, nodes, restart_node, wait_until_healthy, write_config

events: list[dict[str, Any]] = []


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for event in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["events"]:
            events.append(event)
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


def enable_webhooks() -> None:
    """Starts the receiver, adds it to each replica's settings, and restarts the replicas one at a time."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), WebhookHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    setting = f"webhooks: [{{url: 'http://127.0.0.1:{server.server_port}/', secret: 0123456789abcdef0123}}]"
    for node_id in REPLICAS:
        nodes[node_id]["settings"] = nodes[node_id]["settings"].replace("directory: {", f"directory: {{{setting}, ")
        write_config(node_id)
        restart_node(node_id)
    wait_until_healthy()


def list_events(stream: str, event_type: str) -> list[dict[str, Any]]:
    return [event for event in list(events) if event["stream"] == stream and event["type"] == event_type]
