"""An RTMP input whose resolution changes."""

from ingest_harness import encode_media
from rtmp_client import Tag, read_tags


def encode_resolution_change(first_seconds: int, second_seconds: int, *second_options: str) -> list[Tag]:
    first, second = encode_media("first.flv", first_seconds), encode_media("second.flv", second_seconds, *second_options, size="160x90")
    return read_tags(first) + [tag._replace(timestamp_ms=tag.timestamp_ms + 1000 * first_seconds + 50) for tag in read_tags(second)]
