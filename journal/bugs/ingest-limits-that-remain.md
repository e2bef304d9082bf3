# Ingest leads that were not changed

**Found by:** models that listed the known bugs and tested ingest.

| Lead | Result |
| --- | --- |
| A change of resolution while the directory is down pauses the stream | Open: `ingest/resolution-change-without-directory.py`. A new `moov` needs an epoch, and only the directory issues those. Up to 60 s are stored afterwards. A grant that is fetched in advance would cover one change, double the directory's commits, and make `stream show`, `stream.ended` and the next show's ID name an unused epoch; it was not built |
| The sellers' queue at the relays has no order | Fixed; see `new-seller-overtakes-queue.md` |
| A stock encoder blocks a drain, and is cut off 60 s after SIGTERM | Not fixable: RTMP and POST, as OBS and ffmpeg speak them, have no handoff. A drain waits instead of dropping it, and `vokalo publish --rtmp-listen` gives it handoffs |
| A pipe that ends before its first grant can supersede a later broadcast | Fixed; see `ended-pipe-takes-over.md` |
| With no fault, a gateway queued a takeover as `link_full` | A takeover at no higher bitrate now passes `link_full`; see `reconnecting-seller-loses-to-queue.md`. The audit's run was not repeated |
| A stop window delays the resends of a backlog | By up to 12 s. `outages/drain-loses-rtmp-backlog.py` shows that it is then stored |
| A broadcaster that is silent for over 16 s outlasts its gateway | It loses nothing. With a publisher paused for 22 s, the drain ended after 16.7 s and the relay was killed; it resumed elsewhere in the same epoch, and all 34 segments were stored |
| A stock encoder's lasting lag counts as link delay | Holds. After five RTMP encoders fell 0.7 s behind together, their gateway admitted three newcomers at once |
| A key rotation's `retire` during a backfill | Not run. Its ticket is renewed, and [the rotation](../../docs/guides/maintenance.md#rotating-keys) waits for earlier broadcasts, whose grants are old |
| `TestRealTimeTranscoderFaults` fails on a busy machine | 4 of 8 runs failed on three cores that the browsers shared. ffmpeg runs at niceness 10, and in the four runs that counted pictures it was up to 31 behind the source, also before the first fault. Late pictures go with a later segment, which probably causes the stall or the missing second of frames. The priority protects live delivery, so it stays |
