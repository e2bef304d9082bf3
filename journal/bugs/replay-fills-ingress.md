# One Range request filled a relay's ingress

**Found by** a model testing HLS and replay.

**How it showed.** A request for the first megabyte of a 23 MB recording raised an edge's ingress from 4.2 to 9.7 of 10 Mbit/s, and its live viewer lost segments. Eight plain downloads did the same.

**Cause.** Only writes to the client were paced. Building a file's layout read all of it as fast as the halls sent, once for each concurrent request, and again every second for a growing recording.

**Fix.** Every read from a hall waits in `readLimiter`, at replay's share of the link, and a batch is at most 100 ms of that rate or one payload. `budget.Limiter` did not fit: its debt is a time, so one segment charged at the minimum rate would have blocked replay for minutes after the link was free again. Requests share one layout, and continue it after a cancel or when the recording has grown.

**Cost.** The first range of a file now takes as long as a download of it: by calculation 74 s for that recording and link.

**Tests.** `TestReadsFromOriginsKeepToTheSpareRate` and `TestRangeRequestsShareOneIndexOfAGrowingRecording` failed on the earlier code and pass. `hls/replay-saturates-ingress.py`.
