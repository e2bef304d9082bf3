# Slideshows lost their audio, and still pictures the video after them

**Found by:** a model testing ingest.

**How it showed:** An MP4 with a picture every 3 s and B-frames lost 692 of 985 audio frames. A still picture of 3 s cost 248 of 359 pictures. Both were confirmed.

**Cause:** The rules for a live track that stalls or has its own clock were applied to MP4, where the order of samples says nothing about that. Audio that began two pictures after the first decode time was moved, and silence or a repeated keyframe then replaced real frames.

**Fix:** Trusting the stated duration is not enough: ffmpeg guesses that of a fragment's last picture. The packager reads ahead for a track that is behind while the input arrives at over twice real time (`media/stall.go`), and does not freeze within a stated duration. The first sample's tolerance, and the limit on composition offsets, allow for reordered slides. Frames that are still dropped are counted, and fail a confirmed input. A comparison of 121 files from ffmpeg with their packaged frames then showed three more causes: video that is written 80 s behind its audio, a long first picture with B-frames, and pictures that are stamped before their IDR picture. Over RTMP nothing tells a still picture from stopped video, so the keyframe is still repeated after 1 s.

**Cost:** A track that really stops in a live MP4 is replaced 250 ms or one fragment later. A lookahead holds up to 32 MiB.

**Tests:** `TestSlideshowWithReorderedPicturesIsPackagedWhole`, `TestStillPictureInAFileLosesNoPicture`, `TestPicturesThatFollowAFreezeAreCountedAsDropped`; `ingest/slideshow-loses-audio.py` and `still-picture-drops-video.py`, 3 of 3 each.
