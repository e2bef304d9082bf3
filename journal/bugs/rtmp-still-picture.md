# Open: over RTMP, a still picture discards the video until the next keyframe

**Found by:** a model testing ingest.

**How it showed:** A picture that lasts 1.5 s while audio continues costs the pictures up to the next keyframe. RTMP confirms nothing.

**Cause:** RTMP states no durations, so a still picture looks like stopped video. The keyframe is repeated so that browsers go on playing the audio, and that replaces the decoder's references.

**Fix:** None; these were considered and not built. Without repeats, every browser stalls while the video is away. Sending the group of pictures again on return can be 8 s of data at once, and forces a reopen. Skipped non-reference pictures would keep the references, but need picture order counts that the encoder has not left free.

**Cost:** None.

**Tests:** `TestAudioContinuesWhileVideoIsStopped` states the present behaviour.
