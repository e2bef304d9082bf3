# A stopped encoder's reopening supersedes its successor

**Found by:** a model testing the ingest fixes. 547cd82 has it too.

**How it showed:** An RTMP encoder sent 12 s at once with a change of resolution, and stopped. After a pause of the directory, its reopening and its
successor at another relay got their grants together. In 6 of 8 streams the successor was ended as superseded.

**Cause:** The relay paces an input that is ahead, so it had not read the end. The reopening was therefore no continuation, and could get the higher epoch.

**Fix:** Open, and not attempted for lack of time. The relay would have to read ahead to the input's end before it reopens.

**Tests:** `ingest/reopening-supersedes-successor.py` is an expected failure.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
