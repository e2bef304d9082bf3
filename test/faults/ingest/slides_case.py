"""A screen share over RTMP: one detailed slide, whose pictures come in short runs with still pictures between them."""

import struct

from ingest_harness import encode_media, join_stream, run_binary, start_thread
from rtmp_client import Tag, is_picture, read_tags

SEGMENT_RECORD = 2


def encode_slide(seconds: int, has_still_pictures: bool, period: int = 60) -> list[Tag]:
    """After 2 s, only the first 6 of every period pictures are sent. The keyframe interval is x264's default."""
    video_filter = ",trim=end_frame=1,noise=alls=40,loop=-1:1,setpts=N/30/TB"
    if has_still_pictures:
        video_filter += f",select='lt(t,2)+lt(mod(n,{period}),6)'"
    options = ["-vsync", "vfr", "-preset", "veryfast", "-bf", "0", "-g", "250", "-qp", "28", "-max_interleave_delta", "0"]
    return read_tags(encode_media("input.flv", seconds, *options, size="640x360", video_filter=video_filter))


def issue_capped_token(tags: list[Tag], keyframe_seconds: float) -> tuple[str, int]:
    """Returns a token, and its bit/s, at which the largest picture takes keyframe_seconds of the 2 s burst."""
    bitrate = int(8 * max(len(tag.body) for tag in tags if is_picture(tag)) / keyframe_seconds)
    return run_binary("token", "publish", "shop", "--bitrate", bitrate).stdout.decode().strip(), bitrate


def compute_bitrate(tags: list[Tag]) -> int:
    return 8000 * sum(len(tag.body) for tag in tags) // tags[-1].timestamp_ms


def start_viewer() -> dict[tuple[int, int], int]:
    """Returns the sizes of the segments that a viewer at edge-0 receives, by epoch and index. It is filled in the background."""
    response, sizes = join_stream("shop"), {}

    def read_segments() -> None:
        while header := response.read(5):
            body = response.read(int.from_bytes(header[1:], "big"))
            if header[0] == SEGMENT_RECORD:
                sizes[struct.unpack_from(">II", body)] = len(body)

    start_thread(read_segments)
    return sizes
