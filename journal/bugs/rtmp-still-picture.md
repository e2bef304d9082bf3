# Over RTMP, a still picture discarded the video until the next keyframe

**Found by:** a model testing ingest.

**How it showed:** A picture that lasted 1.5 s while audio continued cost the pictures up to the next keyframe. RTMP confirms nothing.

**Cause:** RTMP states no durations, so a still picture looks like stopped video. The keyframe is repeated so that browsers go on playing the audio, and that replaces the decoder's references.

**Fix:** The packager keeps the current group of pictures and, if `frame_num` shows that the returning picture continues it, sends the group again, 0.1 ms a picture. A first attempt [spent the encoder's burst allowance](still-picture-spends-burst-allowance.md) on that, and was undone. The adapter now counts the encoder's own bytes separately, and only those raise the declaration or meet the token's limit. When the repeated ones exhaust the gateway's burst, it opens another epoch with the same declaration, which has a new burst and is never refused for capacity. That needs no change of the protocol, so it works through gateways of 547cd82. In 14 inputs, ffmpeg decoded every picture to the input's checksum.

Those while the directory is down were [fixed later](slide-change-without-directory.md). Still dropped: groups above 4 s of the declared bitrate, since the origins hide a stream that is 10 s ahead; pictures that were only late; and those after a gap of whole keyframe intervals, where lost pictures leave the same slice headers.

Skipped non-reference pictures would keep the references, but H.264 forbids two in a row with `pic_order_cnt_type` 2, and the other types have no free order counts. Without repeats, every browser stalls while the video is away.

One more attempt was built and not kept: no keyframe is repeated for 11 s if the group is too large to be sent again. `KEYFRAME_INTERVAL=300` then stored every picture. But with a still picture of 10 s, Chromium stalled and never played 6.9 s of the audio natively, and 5.3 s through hls.js, against none without the change (one run each). That loses more live media than the 1.3 s of pictures that it stores, and a stopped camera cannot be told from a still picture.

**Cost:** Up to 4 MiB for each video track. Viewers get the group twice, in one segment. The further epoch needs the directory; if that fails just then, the stream pauses, and up to 60 s are stored later.

**Tests:** `TestPicturesAfterAStillPictureAreStoredAndDecodable`, which replaces the test that no group is sent again, and `TestRepeatedPicturesNeitherRaiseTheDeclarationNorAreLost`. `ingest/rtmp-still-picture.py` and `ingest/rtmp-still-picture-in-long-group.py` passed 3 of 3. The latter is an expected failure with `KEYFRAME_INTERVAL=300`.

**Later, long groups:** With [ranges of epochs](../epoch-ranges.md) a change of declaration takes one round trip to the halls, and can be optional. Each chunk of a
freeze now states the burst that its group needs, and the broadcast reserves that bitrate before it reads on. It returns to its own 10 s after the last repeat.
A refusal changes nothing, so a full cluster keeps the stream on air, and drops the pictures as before (`TRIGGER=token` is the expected failure).

Considered and not built:

- Sending the group as segments that are only stored. The pictures after it are then undecodable for viewers, who would lose the audio too until the next keyframe.
- Storing the dropped pictures in a burst of 0.1 ms each before that keyframe. The case would pass, and no player would show them at their time.
- Allowing 8 s of burst at the same declaration. Those bytes would be reserved on no link.

**Later, a hold:** Skipped *reference* pictures copy the last picture exactly. With `max_num_ref_frames` 1 and `pic_order_cnt_type` 2, a whole cycle of `frame_num` of them leaves the decoder
as it was, so the encoder's next picture follows unchanged, at no bitrate. x264 without B-frames is such an encoder up to the preset `veryfast`. Nobody can join during a hold, so it is used only where the group
does not fit, and for at most 12 s. With several references the copies would evict the older ones, and the known issue remains (`REFERENCES=3`). `TestHeldStillPicturesDecodeExactly` compares the decoded pictures.
