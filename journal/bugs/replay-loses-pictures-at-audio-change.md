# Replay omitted pictures after a change of audio format

**Found by:** a model testing clients.

**How it showed:** An encoder changed its sample rate between keyframes. `vokalo replay` exited with 0, and 150 of 300 stored pictures were in neither file.

**Cause:** The search for a range's keyframe stopped where the discontinuity number changed, although the video continued. The second file then dropped the pictures up to its first keyframe.

**Fix:** The search continues if the media sequence numbers, the timeline and the video's decoder configuration do. The file has the later header, and only the video of the earlier epochs.

A playlist is unchanged. It lists every stored segment of a show, and a range's playlist still starts at the change, since its segments cannot be separated from their audio.

**Cost:** Up to a keyframe interval of video is in both files, and has no sound in the second.

**Tests:** `TestFileAfterAChangeOfAudioFormatStartsAtItsKeyframe` and `test/faults/ingest/replay-loses-pictures-at-audio-change.py` failed without the fix.
