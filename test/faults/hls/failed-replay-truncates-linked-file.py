#!/usr/bin/env python3
"""`vokalo replay -o latest.mp4` names a symbolic link to an earlier, complete download, and its relay is killed during the download.
The earlier file must not be replaced by an incomplete one (ST13). The control makes latest.mp4 a regular file.
"""

import time

from hls_harness import IS_CONTROL, Cluster, run_case


def check_output(cluster: Cluster) -> tuple[bool, str]:
    if cluster.publish_file("shop", cluster.encode_clip("clip.mp4", 15, (("320x180", "1500k"),))).wait():
        raise RuntimeError("vokalo publish failed")
    arguments = ["replay", "shop", "--token", cluster.create_token("replay", "shop"), "--relay"]
    output = cluster.directory / "latest.mp4"
    earlier = output if IS_CONTROL else cluster.directory / "earlier.mp4"
    cluster.run_cli(*arguments, cluster.nodes["central-1"]["url"], "-o", earlier)
    expected = earlier.read_bytes()
    if not IS_CONTROL:
        output.symlink_to(earlier)
    download = cluster.start_process([cluster.binary, *arguments, cluster.nodes["edge-1"]["url"], "-o", output], "replay")
    time.sleep(3)
    cluster.kill_node("edge-1")
    if download.wait(30) == 0:
        raise RuntimeError("the download finished before the kill")
    actual = earlier.read_bytes()
    return actual == expected, f"after the failed download, the earlier file has {len(actual)} of its {len(expected)} bytes"


run_case(check_output, relays=(("central-1", 200), ("central-2", 200), ("edge-1", 8)))
