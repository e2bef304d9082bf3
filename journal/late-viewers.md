# Reporting late viewers, and ladders for slow ones

**Problem.** The status showed no problem during 9,007 missed segments. A show of one rendition got no ladder for a viewer whose path could not carry it.

| Question | First attempt | Why it failed | Choice |
| --- | --- | --- | --- |
| Which viewer's path is too slow? | A socket whose backlog lasts 2 s | On paper: an HLS player that needs 1.5 s for each segment empties its socket between requests | The kernel's busy time for each segment, above 1.15 s twice in a row |
| Which stream has a hole? | Two cached segments that are not consecutive | Segments that arrive 2.5 s old expire before their successor comes. It saw a skipping seller in 8 of about 30 s | A cursor for each rendition, checked every second |
| Seller or tree? | The age in each delivery | Not built: it needs a field on every link, and says nothing of a skipped segment | The relay names the stream, and the directory asks the gateway's report |

With 80% of 60 viewers on paths that are too slow, the status counted up to 42 under `paths`, and listed `viewers_late` 10 s after the tenth. Once the seller began to skip, nearly all moved to `seller`.
In `phone-sellers-cubic`, where sellers are the only known cause, 29% of the late viewer-seconds went to `tree`, since a drop replaces the connection that had the evidence.
Counting the drop itself, and chunks 1.5 s late instead of 2 s, left 6% (one run each). `relay` has unit tests only: in `slow-edge`, viewers left the slow edge before their second sample.

A ladder for a slow viewer could take the CPU from a sale, since a running job was never displaced. Such jobs therefore start only within half of the cores for transcoding, and stop when a hot stream finds none.
The directory keeps naming the stream while it is watched: its viewer stops being slow once it has the lower rendition, and would otherwise lose it every five minutes.

In Chromium at 1.8 Mbit/s, with a show of 2.7, the ladder was stored after 11 s with hls.js and 13 s natively, and the lower rendition played after 17 and 19 s (one run). Two earlier runs failed natively, because a native response does not keep its
request's path, from which I took the stream's name.
