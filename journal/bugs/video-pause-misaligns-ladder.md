# A pause of the video took a ladder's keyframes, and then the ladder

**Found by:** a model testing ingest.

**How it showed:** After a pause of 3 s with B-frames, 20 segments had no keyframe flag, and the ladder was removed.

**Cause:** The repeated keyframes overlapped pictures that were reordered across the pause. The transcoder then gave every picture the next one's slot.

**Fix:** Video is not frozen while such a picture is still to be shown, and repeats do not inherit its offset. A process whose keyframe gets a later slot is replaced. A first version failed 1 run of 3, on overloaded cores: the pause still killed ffmpeg for the pictures that its decoder held. It is kept through a pause.

**Cost:** None measured.

**Tests:** `TestPauseThatAReorderedPictureAnnouncesLosesNoPicture`, `TestKeyframeInALaterSlotReplacesTheProcess`, `TestProcessIsKeptThroughAPauseOfTheSource`; `ingest/ladder-after-video-pause.py`, 3 of 3.
