# The clock of tickets

**Problem.** A ticket expired 10 minutes after its issuer's wall clock. An edge whose clock had stepped back 15 minutes died, and its viewers' resumes got 401.

| Option | Why not |
| --- | --- |
| No expiry | A resume ticket replaces the play token, for ever. |
| The monotonic clock from the start of the process | Survives a step, but not a machine that boots with a wrong clock. |
| Expiry by the stream's sequence | The relay must subscribe before it can authenticate, and queue tickets need milliseconds. |
| The highest time seen, as in a hybrid logical clock | One clock that is ahead expires every ticket at once. |
| The leader's wall clock | Steps at a change of leader. |

**Chosen:** the median of the relays' own ticket clocks, returned with the load hint. A new process counts only in a new cluster, so the time outlives every node, and need not be right.
A relay corrects itself only beyond 500 ms, or each heartbeat's delay would set the whole cluster back.

One case remains. A relay that starts with a clock over 10 minutes behind, while the directory is down, issues tickets that others refuse until the directory returns and it renews them.

## With a real step

Two virtual machines ran six edges over HTTPS, with a queue, 1,400 viewers and all four kinds of player. At 15 s, `date -s` moved one machine's clock by 15 minutes; it held three edges, one hall,
a central relay and a directory replica. The crowd arrived after the step. At 50 s the busiest of those edges was killed, and 5 s later it restarted with the wrong clock.
Backwards and forwards, the judge found no violation, and so no dropped session. Two plaintext runs in which only the edges' clock stepped passed too. Nothing had to change.
The first release was not run as a control.
