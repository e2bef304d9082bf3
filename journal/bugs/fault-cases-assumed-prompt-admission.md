# Fault cases assumed a prompt admission, a full edge or a paced backlog

**Found by:** runs of the fault cases on overloaded cores.

**How it showed, causes and fixes:**
| Case | Cause | Fix |
| --- | --- | --- |
| `outages/drain-loses-rtmp-backlog.py` had 1,140 of 1,200 frames | [An RTMP broadcast starts at its admission](../../docs/reference/encoders.md#timing), and the relay keeps 2 s until then. Pausing the halls for 3.8 s at the start gave the same count | It waits for the admission, and expects every frame since then: 1,200 unless the relay logs input that preceded it |
| `outages/end-record-hides-backfill.py` could not run once | Unknown, since its output was not kept. It also assumed an admission within 3 s | It waits for the admission |
| `ingest/rtmp-still-picture*.py` lacked 33 or 63 pictures | The same as in the first row. Pausing the directory for 3.6 s gave 63 | The encoder sends 1.7 s, and the rest once the gateway has accepted it. Every picture is still required |
| `outages/backfill-under-faults.py`: "no backfill is running" | Only a gateway with at least four late broadcasters paces its resends. After the cut, most broadcasters resume elsewhere, and their backlog is stored within 3 s. As few as two of nine were paced. This needs no overload, but central relays that lack CPU also leave the broadcasters at their edge | `create_backlog` waits until a central relay has four. It cuts the site again, before the fault under test, if no backlog remains. Three other cases share it |
| `history/estimate-overflows-after-cut.py`: the newcomer was admitted | The edge had room again 7 to 14 s after the cut, as when a viewer has left | The admitted newcomer stays, and another follows. The case cannot run if none was queued in the cut, where the bug first showed |
| `history/ahead-cursor-breaks-parent-failover.py` and `failover-at-end-loses-last-segments.py` could not run | A join of the setup was refused, as by a relay that lacks CPU | `join_viewer` follows the retry hints of a queued join until shortly before the fault |
| `player/hls-loses-pictures-after-parts.mjs` decoded no frame | With three copies on two cores, 5 of 14 runs had decoded only 3 to 9 frames in all, so the picture had stopped before the change of the round trip. Three frames counted as playback | It waits for 13 frames within a second, if need be until the next keyframe. The lost picture was [a bug of the player](hls-loses-pictures-at-late-part.md) |

`operator/returning-hall-merges-shows.py` is unchanged. Its 32 broadcasters are queued while the relays lack CPU. They had started after 1.3 to 3.7 s on two loaded cores,
and after about 15 s on one, against a timeout of 40 s.

A first attempt in the still picture cases waited for `broadcast opened`. The relay logs that only with the next chunk after a slow admission, so the encoder waited until its timeout.

**Review:** a model that had not written the change read it. The triggers and the judged promises are unchanged. `drain-loses-rtmp-backlog.py` expects fewer than 1,200 frames only if the relay
logs input that preceded the admission, which is documented, and the repeated cut of the backfill cases precedes their fault.

**Cost:** 11 s in a run that needs a second cut.

**Tests:** The cases themselves, also with the pauses above and with a first cut too short for a backlog.

## Review of three earlier changes

A reader who did not write them compared each with its parent.

- **e7af1dc7:** as strict. The session must still be lowered and then upgraded, or the case cannot run; the fault and the verdict are unchanged.
- **4d9bc939:** as strict. The expected count comes from the publisher's acks, which is what the promise covers, and a run with nothing to omit is now an error instead of a pass.
- **7607a34d, `still_picture_case.py`:** as strict. The input, its pacing and the check are the same, and the pause of the directory is an added variant.
