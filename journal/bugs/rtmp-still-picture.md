# Open: over RTMP, a still picture discards the video until the next keyframe

**Found by:** a model testing ingest.

**How it showed:** A picture that lasts 1.5 s while audio continues costs the pictures up to the next keyframe. RTMP confirms nothing.

**Cause:** RTMP states no durations, so a still picture looks like stopped video. The keyframe is repeated so that browsers go on playing the audio, and that replaces the decoder's references.

**Fix:** None. One attempt was built and undone. The packager kept the current group of pictures and, if `frame_num` showed that the returning picture continued it, sent the group again, 0.1 ms a picture. In six inputs, ffmpeg then decoded every picture to the input's checksum; 78 were missing before. It had to leave out groups above the burst of 2 s, pictures that were only late, and gaps of whole keyframe intervals, after which lost pictures leave the same slice headers. It also [spent the encoder's burst allowance](still-picture-spends-burst-allowance.md), which is worse than this bug. Another attempt needs a separate allowance for repeated pictures in the ingest protocol and in admission.

Skipped non-reference pictures would keep the references, but H.264 forbids two in a row with `pic_order_cnt_type` 2, and the other types have no free order counts. Without repeats, every browser stalls while the video is away.

**Cost:** None.

**Tests:** `ingest/rtmp-still-picture.py` and `ingest/rtmp-still-picture-in-long-group.py` are expected failures.
