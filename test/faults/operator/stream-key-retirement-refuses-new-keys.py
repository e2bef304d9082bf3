#!/usr/bin/env python3
"""`trust retire-stream-keys` must be refused, or leave newly issued stream keys valid (OP6).

After steps 2 and 3 of the upgrade from 5e76e0c (RELEASED_BINARY), an edge is revoked. `trust show` then lists the shared certificates as
refused, as after step 5, and the operator continues with step 6. With CONTROL=1 no node is revoked.
Usage: stream-key-retirement-refuses-new-keys.py PATH/TO/vokalo. Exits 1 if the bug is present, 0 if not, 2 if it could not run."""

import subprocess

from operator_harness import (
    BINARY,
    IS_CONTROL,
    RELEASED_BINARY,
    deploy_cluster,
    get_output,
    install_keys,
    list_acks,
    log,
    nodes,
    report_verdict,
    restart_node,
    run_command,
    start_publisher,
    stop_node,
)

if not RELEASED_BINARY:
    raise RuntimeError("RELEASED_BINARY must name the binary of 5e76e0c")
deploy_cluster(("central-1", "central-2", "edge-1"), binary=RELEASED_BINARY)
for node_id in list(nodes):
    nodes[node_id]["binary"] = BINARY
    install_keys(node_id)
    restart_node(node_id)
if not IS_CONTROL:
    stop_node("edge-1")
    log(get_output("node", "revoke", "edge-1"))
result: subprocess.CompletedProcess[bytes] = run_command("trust", "retire-stream-keys", check=False)
log(f"retire-stream-keys exited with {result.returncode}:", result.stderr.decode().strip())
publisher = start_publisher("shop", "--duration", "2s").wait_for_exit()
report_verdict(
    [] if list_acks(publisher) else ["a stream key that was issued after the retirement is refused: " + publisher.lines[-1][1]],
    "a new stream key publishes",
)
