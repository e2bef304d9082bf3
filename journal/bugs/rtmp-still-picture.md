# Over RTMP, a still picture discarded the video until the next keyframe

**Found by:** a model testing ingest.

**How it showed:** A picture that lasts 1.5 s while audio continues cost the pictures up to the next keyframe. RTMP confirms nothing.

**Cause:** RTMP states no durations, so a still picture looks like stopped video. The keyframe is repeated so that browsers go on playing the audio, and that replaces the decoder's references.

**Fix:** Partly fixed. The packager keeps the current group of pictures. If `frame_num` shows that the returning picture continues it, the group is sent again, 0.1 ms a picture, which restores the references. In six inputs, ffmpeg then decoded every picture to the input's checksum; 78 were missing before.

A group that does not fit the declaration's burst of 2 s is not sent again, so a long keyframe interval at full bitrate still loses pictures. Sending it would reopen the broadcast at several times its bitrate, or end it at a token's limit. Nor is a group after a gap of exactly whole keyframe intervals: if the encoder lost those pictures, the slice headers are the same, and the first attempt showed them with errors (`TestStoppedVideoRepeatsItsKeyframe`). Nor is it for a picture that is only late, whose successors may be lost (`TestLadderFollowsItsInput`). Skipped non-reference pictures would keep the references, but H.264 forbids two in a row with `pic_order_cnt_type` 2, and the other types have no free order counts. Without repeats, every browser stalls while the video is away.

**Cost:** Each encoder holds one group of pictures, at most 8 MiB. The burst can contribute to a reopening, as it did in one of the six inputs. If an encoder has dropped pictures and `frame_num` matches by chance, they are shown with errors until the next keyframe, as after a shorter gap.

**Tests:** `TestPicturesAfterAStillPictureAreStoredAndDecodable`, `TestGroupAboveTheSpareSizeIsNotSentAgain`, `ingest/rtmp-still-picture.py`. `ingest/rtmp-still-picture-in-long-group.py` is an expected failure.
