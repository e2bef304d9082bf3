# Repeated pictures had no budget over time, and made a stream depend on the directory

**Found by:** a model testing the [fix of still pictures](rtmp-still-picture.md).

**How it showed:**

1. With the directory paused, a still picture late in a long group stopped the stream until the directory returned. No release has this.
2. A screen share with a still picture every 2 s reached its viewer above the token's bitrate, in 9 epochs and with 5 of 52 segments missing. No release has this.
3. A screen share of 111 kbit/s was disconnected for exceeding its token's 656 kbit/s. 547cd82 has this after the first group of pictures.

**Cause:** The group was sent again at every still picture, and each further epoch gave a new burst. The keyframes of a freeze were charged to the encoder.

**Fix:** The packager keeps a leaky bucket for each rendition across epochs. A freeze starts, and repeats its keyframe, only once that fits one burst. Until then the last picture lasts longer, so one that returns loses nothing. A group is sent again only within two bursts, only within one if the directory's state is unknown, as in `vokalo publish`, and not at all if the leader has not answered the relay for 1.5 s. The keyframes of a freeze are no longer the encoder's bytes.

**Cost:** A freeze that waits for the bucket can stall browsers for that long. While the directory is down, a still picture drops the pictures up to the next keyframe, as in 547cd82. The stream still pauses if the directory fails between that check and the further epoch, or is down unknown to `vokalo publish` when the encoder uses its burst just after a still picture. The screen shares above still take an epoch every 4 to 10 s.

**Tests:** `TestStillPictureNeedsNoEpochWithoutTheDirectory` and `TestRepeatedStillPicturesStayWithinTheBitrate` failed without the fix. `ingest/still-picture-without-directory.py`, `ingest/repeated-still-pictures-cause-gaps.py` and `ingest/repeated-keyframe-ends-capped-broadcast.py` passed 3 of 3.
