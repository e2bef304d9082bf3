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
