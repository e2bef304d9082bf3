#!/usr/bin/env python3
"""A pipe whose input has ended must not supersede the seller's later broadcast (B8, OP13).

Trigger: the pipe's relay is cut off from the directory until a second broadcast is on air at another relay.
With CONTROL=1 the other broadcast is on air first, and the pipe must take over. Needs ffmpeg."""

import subprocess
import time

from harness import (
    BINARY,
    IS_CONTROL,
    ROOT,
    Broadcaster,
    block_connections,
    deploy_cluster,
    nodes,
    replica_ids,
    report_verdict,
    run_binary,
    unblock_connections,
    wait_until,
)


def start_broadcast() -> Broadcaster:
    started = Broadcaster("central-2", "shop").start_sending()
    wait_until(lambda: started.acked, "ack")
    return started


path = f"{ROOT}/input.mp4"
options = "-t 2 -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 15 -movflags frag_keyframe+empty_moov"
subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=size=160x90:rate=15", *options.split(), path], check=True)
deploy_cluster(replica_count=1)
token = run_binary("token", "publish", "shop", "--jwt").stdout.decode().strip()
block_connections(*(("central-1", name) for name in replica_ids))
other = start_broadcast() if IS_CONTROL else None
source = subprocess.Popen(["cat", path], stdout=subprocess.PIPE)
# This drops the pipe's packets to the other relay, which it would discover.
rule = f"meta skgid 60999 tcp dport {nodes['central-2']['public'].split(':')[1]} drop"
subprocess.run(["nft", f"add rule inet faults output {rule}"], check=True)
arguments = ["publish", "shop", "--relay", "http://" + nodes["central-1"]["public"], "--token", token, "--input", "-"]
pipe = subprocess.Popen([BINARY, *arguments], stdin=source.stdout, group=60999)
try:
    time.sleep(6)
    other = other or start_broadcast()
    unblock_connections()
    exit_code = pipe.wait(60)
finally:
    pipe.kill()
time.sleep(1)
message = f"the pipe exited with {exit_code}, and the other broadcast has the error {other.error}"
report_verdict([message] * ((exit_code == 0) != IS_CONTROL or bool(other.error) != IS_CONTROL), message)
