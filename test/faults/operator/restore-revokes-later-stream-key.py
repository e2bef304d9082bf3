#!/usr/bin/env python3
"""A stream key that was issued after the upgrade from 547cd82 must stay valid through a restore of the directory (OP3, OP6).

Under 547cd82, the stream was revoked while its token had an iat 8 hours ahead. The upgrade follows the changelog's order, and lowers
that revocation. With CONTROL=1 the iat was the present. Needs PREVIOUS_BINARY and the openssl command.
Usage: restore-revokes-later-stream-key.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import base64
import json
import subprocess
import time

from operator_harness import (
    BINARY,
    IS_CONTROL,
    ROOT,
    deploy_previous_release,
    get_output,
    log,
    nodes,
    report_verdict,
    restart_node,
    restore_directory,
    run_command,
    send_request,
    wait_until_healthy,
)


def encode_part(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_token(**claims: int | str) -> str:
    text = encode_part(b'{"alg":"EdDSA","typ":"JWT"}') + "." + encode_part(json.dumps(claims).encode())
    with open(f"{ROOT}/message", "w") as message:
        message.write(text)
    command = ["openssl", "pkeyutl", "-sign", "-rawin", "-inkey", f"{ROOT}/keys/backend/backend.key", "-in", message.name]
    return text + "." + encode_part(subprocess.check_output(command))


def request_grant(token: str) -> int:
    return send_request(nodes["central-1"]["public"], "POST", "/v1/streams/shop/ingest?pin=1", token)[0]


previous_binary = deploy_previous_release(("central-1", "central-2"))
now = int(time.time())
assert request_grant(sign_token(aud="publish.v1", sub="shop", iat=now if IS_CONTROL else now + 8 * 3600, exp=now + 86400)) == 200
run_command("stream", "end", "shop", "--revoke", binary=previous_binary)
time.sleep(1)
for node_id, node in nodes.items():
    node["binary"] = BINARY
    restart_node(node_id)
    time.sleep(1)
wait_until_healthy()
time.sleep(2)
token = get_output("token", "publish", "shop")
assert request_grant(token) == 200, "the new stream key is refused before the restore"
time.sleep(2)
restore_directory()
wait_until_healthy()
status = request_grant(token)
log("revoked_at is", json.loads(get_output("stream", "show", "shop", "--json")).get("revoked_at"))
report_verdict([] if status == 200 else [f"the stream key got 200 before the restore, and {status} after it"], "the stream key is valid")
