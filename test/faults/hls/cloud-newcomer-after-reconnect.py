#!/usr/bin/env python3
"""An RTMP encoder reconnects after 2.5 s. About 2.5 s later, ffmpeg is admitted at a cloud relay that does not carry the stream yet.
Its holder is an edge that does. What that edge lists at the cloud relay must be downloadable, so ffmpeg must play (HL3, HL5, HL12).

The control's encoder does not reconnect.
"""

import datetime
import shutil
import time

from hls_harness import IS_CONTROL, Cluster, PlaylistPoller, join_stream, run_case, start_thread, wait_until

import launcher

STREAM_COUNT = 8
PROVIDER_SCRIPT = """cd "$(dirname "$0")/instances" || exit 1
case "$2" in
launch) [ -e "$3" ] || { printf %s "$VOKALO_LAUNCH_TOKEN" > ".$3" && mv ".$3" "$3"; } ;;
list) ls | sed 's/$/ running/' ;;
terminate) rm -f "$3" ;;
esac
"""


def start_cloud_relay(cluster: Cluster) -> str:
    """Configures a provider, announces a sale, and returns the ID of the ordered instance once it is ready."""
    root = cluster.directory
    (root / "instances").mkdir()
    (root / "provider.sh").write_text(PROVIDER_SCRIPT)
    path, setting = root / "directory-1.yaml", f"cloud: {{quota: 1, node_mbps: 1000, command: [sh, {root}/provider.sh]}}"
    path.write_text(path.read_text().replace("directory: {", f"directory: {{{setting}, "))
    cluster.kill_node("directory-1")
    cluster.start_node("directory-1")
    cluster.wait_until_ready(*cluster.nodes)
    opens = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=60)
    cluster.run_cli("sale", "add", "sale", "--opens", opens.isoformat(timespec="seconds"), "--viewers", "100k", "--bitrate", "1M")
    instance = wait_until(lambda: list((root / "instances").glob("[!.]*")), "launch")[0]
    cluster.run_cli("issue-keys", "keys", "cloud")
    shutil.copytree(root / "keys/cloud", root / "cloud-keys")
    launcher.define_relay(instance.name, 1000, f"launch_token: '{instance.read_text()}'", tier="cloud", keys=f"{root}/cloud-keys")
    cluster.start_node(instance.name)
    cluster.wait_until_ready(instance.name)
    time.sleep(2)
    return instance.name


def check_players(cluster: Cluster) -> tuple[bool, str]:
    clip, cloud_id, exit_statuses = cluster.encode_clip("clip.mp4", 40, (("160x90", "100k"),)), start_cloud_relay(cluster), {}

    def run_stream(index: int) -> None:
        stream = f"shop-{index}"
        encoder = cluster.publish_rtmp(stream, clip)
        PlaylistPoller(join_stream(f"{cluster.get_stream_url(stream)}/index.m3u8?pin=1")[0])
        time.sleep(5)
        if not IS_CONTROL:
            encoder.kill()
            time.sleep(2.5)
            cluster.publish_rtmp(stream, clip)
        time.sleep(2 + index / STREAM_COUNT)
        url = f"{cluster.get_stream_url(stream, cloud_id)}/index.m3u8?pin=1"
        command = ["ffmpeg", "-v", "warning", "-i", url, "-t", "6", "-c", "copy", "-f", "null", "-"]
        exit_statuses[stream] = cluster.start_process(command, f"player-{stream}").wait(30)

    for thread in [start_thread(run_stream, index) for index in range(STREAM_COUNT)]:
        thread.join()
    if len(exit_statuses) != STREAM_COUNT:
        raise RuntimeError(f"{len(exit_statuses)} of {STREAM_COUNT} players have exited")
    failed_streams = [stream for stream, status in exit_statuses.items() if status]
    for stream in failed_streams[:1]:
        print((cluster.directory / f"player-{stream}.log").read_text())
    return not failed_streams, f"{len(failed_streams)} of {STREAM_COUNT} admitted players exited with an error"


run_case(check_players, relays=(("central-1", 200), ("edge-1", 200)))
