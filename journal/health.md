# Health and diagnosis

## Problem

`ready` was one boolean about placement. It stayed true through a dead relay, a lost replica, a full disk and an expired certificate, and the
command line, the dashboard and the alert rules each derived their own opinion from totals. Nothing recorded why a seller or a viewer had left.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who decides what is a problem | Rules in each consumer; one pure function on the leader | One function over the admin API's own types. The alerts select on one metric with the kind, node, effect and runbook entry as labels |
| A killed hall made its peer look faulty | Delay every problem; require both ends | The survivor reports "peer unreachable" apart from "repairing", and a broken link counts only if both ends are live and report it. Hold times are per kind, and 0 for anything that is already a timeout |
| A dead relay's viewers counted twice | Drop reports after 1.75 s instead of 3 s; also watch the heartbeat's connection | Both. Viewers of a killed process resume at once, so no timeout is short enough, but its connection closes at once too. Viewers of a frozen one leave after 1.5 s |
| Replicas' health | Raft's progress tracker; polling each other | Polling. Raft's view exists only on the leader, and has no names, clocks, certificates or admin URLs. A follower can then say who is missing when there is no leader |
| Clock skew | Against the leader; against the median | The median, of the highest of three samples per node. A heartbeat can be retried for 3 s, and delay only lowers a sample |
| An expired certificate | A committed flag in the view; zero capacity in the report | Both. Zero capacity alone was my first version, and corrects the totals. But fallbacks, HLS placement and small streams' redirects in a fleet above 64 relays go by the view |
| Stream events | A typed event passed through every package; pulling from relays on demand; log records | Log records with a `stream` attribute, captured by one handler. Existing messages became events with no new plumbing, the pure cores still need only a logger, and the history outlives the gateway |
| Closing records | A log line per close; a ring | A ring, with at most 20 lines a second from another goroutine. A fan-out worker must not block on standard error |
| A queued RTMP encoder | Keep it connected; always disconnect | Disconnect only for disk space or after 2 minutes. ffmpeg does not reconnect, so a wait of one cloud boot must not end it |
| Arrival times | Trust the first sample; keep the prior for 8 samples | Trust samples at once if the fastest is outside 40 to 90 s. Inside that range the first samples are the fastest of their order, and would bias retry hints |

## Figures

`BenchmarkAddClosing`: 112 ns and no allocation per closed session, on a shared AMD EPYC; 0.002% of a core at 200 closings a second.
The delivery path gained one counter per gap record. Counting 40,000 streams for a status took about 10 ms under the leader's mutex (CPU profile of 37 calls),
so the counts are reused for a second.

Seconds from the failure to its name, in `test/dashboard`, on a machine with a load average of 55 to 110 on 32 cores:

| Failure | `status --json` | Dashboard |
| --- | --- | --- |
| Killed relay, at first (lease of 3 s, page polls every 1 s) | 2.6 | 5.1 |
| Killed relay (closed connection and 1.75 s, page polls every 0.5 s) | 1.7 | 1.7 |
| Frozen relay | 2.6 | 2.7 |
| Killed hall; then the other | 1.5; 1.3 | 1.8; 1.5 |
| Killed replica; frozen leader that served the page | 2.3; 3.7 | 2.2; 2.2 |
| Lost majority | 3.5 | 3.7 |
| Full disk | 0.6 | 0.7 |
| Expired certificate | 1.0 | 2.3 |
| Clock 30 s behind | 3.0 | 3.7 |

The two changes in the second row were not measured apart.

## Wrong guesses

- I expected no double count after a freeze, since viewers leave after 1.5 s and a report expires after 1.75 s. But a viewer's 1.5 s run from its last
  segment, up to a second before the freeze: the test saw 6 viewers of 4. Leaving recent resumes out of the totals would undercount after every kill, so the limit is documented instead.
