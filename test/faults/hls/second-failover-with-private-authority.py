#!/usr/bin/env python3
"""In an HTTPS cluster with a private certificate authority, which docs/guides/deployment.md says that relays need not trust, a stock HLS
player joined at a relay that is then revoked. When its second holder is killed 10 s later, the third must serve it (AC6, HL4).

The control adds the certificate to the relays' system trust, with SSL_CERT_FILE.
"""

import http.client
import ssl
import subprocess
import time
import urllib.parse

from hls_harness import IS_CONTROL, Cluster, Response, list_variant_urls, run_case, wait_until


def check_failover(cluster: Cluster) -> tuple[bool, str]:
    certificate_path, key_path = cluster.directory / "tls.pem", cluster.directory / "tls.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True)
    context = ssl.create_default_context(cafile=certificate_path)

    def fetch_https(url: str) -> Response:
        parts = urllib.parse.urlsplit(url)
        connection = http.client.HTTPSConnection(parts.netloc, timeout=10, context=context)
        connection.request("GET", parts.path + "?" * bool(parts.query) + parts.query)
        response = connection.getresponse()
        result = Response(response.status, response.headers, response.read(), url)
        connection.close()
        return fetch_https(urllib.parse.urljoin(url, result.headers["Location"])) if result.status == 307 else result

    def poll_statuses(url: str, seconds: float) -> list[int]:
        statuses, deadline = [], time.monotonic() + seconds
        while time.monotonic() < deadline:
            statuses.append(fetch_https(url).status)
            time.sleep(0.5)
        return statuses

    if IS_CONTROL:
        cluster.environment["SSL_CERT_FILE"] = str(certificate_path)
    ids_by_resume_port = {}
    for node_id in ("edge-1", "edge-2", "edge-3", "edge-4"):
        address = cluster.allocate_address()
        region = "remote" if node_id == "edge-4" else "local"  # with one region, the last holder would be central
        settings = (
            f"egress_mbps: 50\nrelay: {{tier: edge, region: {region}, public_url: 'https://{address}', public_listen: '{address}', "
            f"tls: {{certificate_file: {certificate_path}, key_file: {key_path}}}}}"
        )
        cluster.add_node(node_id, "relay", settings, url=f"https://{address}", tier="edge")
        ids_by_resume_port[int(address.split(":")[1]) + 1000] = node_id
    cluster.wait_until_ready(*cluster.nodes)
    cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 50, (("160x90", "100k"),)))
    time.sleep(4)  # the relays get each other's voucher keys

    def try_join() -> list[str] | bool:
        response = fetch_https(f"{cluster.get_stream_url('shop')}/index.m3u8?pin=1")
        urls = list_variant_urls(response) if response.status == 200 else []
        return len(urls) >= 3 and all(url.startswith("https:") for url in urls[:3]) and urls

    urls = wait_until(try_join, "session with three HTTPS holders")
    holders = [ids_by_resume_port[urllib.parse.urlsplit(url).port] for url in urls[:3]]
    poll_statuses(urls[0], 3)
    cluster.run_cli("node", "revoke", holders[0])
    cluster.kill_node(holders[0])
    if (statuses := poll_statuses(urls[1], 10))[-1] != 200:
        raise RuntimeError(f"the second holder answers {statuses}")
    cluster.kill_node(holders[1])
    statuses = poll_statuses(urls[2], 5)
    return 200 in statuses, f"the third holder answers {sorted(set(statuses))}"


run_case(check_failover, relays=(("central-1", 50), ("central-2", 50)))
