# Leads that nobody has followed

Models testing the fixes left these. None has a script. "Read" means that it comes from the code alone.

## Seen once

- `history/audit` with `faults -tls` once timed out with a relay not ready. Of two later runs on shared cores, one had 5,144 violations in the surge, and the other one miss and two admissions out of order.
- Its `slow-link` left one edge without the most watched stream for 27 s. Behind a bridge nothing was missed, so its own shaping may be the cause.
- After a failover inside filler, the next filler started 0.8 s before the previous one ended.
- On an ingress at 70%, a stream with 8 viewers missed 13 segments while one with a single viewer missed none.
- A viewer that stopped reading and then became unreachable was freed after 16.6 s, not 7.
- A record that was damaged in one hall and had expired in the other stayed `unknown`, and raised `records_lost` for good after that hall was replaced.
- An instance that boots during a restore is refused at its enrolment, and counts as booting for 60 s.
- With instances slower than `node_mbps`, three stayed active although the target was 0.
- Through hls.js in `realtime` mode, the change from parts to whole segments loses the picture until the next keyframe.
- ffmpeg reports an overlap of one or two frames in a replay of a show whose encoder with B-frames reconnected.
- `ingest/long-fragments-block-site.py` failed once on cores that other clusters shared, where its relays lost their leases.
- Seeds 612, 820 and 826 failed on f8bfb62, seed 130 on 336f294, and seed 34 on 964a2812. Any change of timing moves such failures to other seeds.

## Read

- The entry file of an unindexed log is not synced, so a power loss with a lost sector and a lost peer disk can still hide a record.
- In a directory outage of over 8 s, a restored hall trusts the peer of its cached view.
- The recovery budget and a gateway's catch-up rank streams by viewers per byte, not by audience.
- The player returns to its previous CDN URL without a limit if the CDN is gone and the token has expired.

## Not tested from outside

RTMPS, stock players through cloud drains and upgrades, the dashboard's actions, the scrubber, slow clocks, and the fixes of cues and site cuts in a cluster with 547cd82.
