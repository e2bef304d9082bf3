# Failures of the chaos runs

Five of seeds 142 to 189 failed. Each diagnosis was checked against the seed's schedule.

| Seeds | Report | Cause | Fix |
| --- | --- | --- | --- |
| 175, 187 | `early_ack` | A pause began while hall b was killed (175: kill 55.3 to 63.3 s, pause 58.9 to 66.3 s). The restarted process was not stopped, so its acks were sound | Harness: the pause count belongs to the node |
| 163, 181 | A takeover had no target | The broadcaster was killed then (181: kill 35.3 to 37.7 s, takeover 35.6 s) | Generator: that overlap is not drawn |
| 147 | `drain_incomplete` | A broadcaster was partitioned for 6.8 s. Its draining gateway closed it after 6 s and sealed | Product; see below |

## Is a silent broadcaster attached?

The first guess was a fault of the judge, since the gateway had closed the connection. But a publisher keeps its
connection until another gateway accepts it, the close cannot reach it, and it was never handed off.

| Option | Verdict |
| --- | --- |
| The judge ignores clients that a fault targets | Rejected: it loosens the check |
| Delay the seal for the whole 30 s resume window | Rejected: drains are due in 10 to 45 s, and a broadcaster that never returns would always cost 30 s |
| A fixed shorter delay | Rejected: a relay that was itself cut off times out all its broadcasters, which have long resumed elsewhere |
| Delay it until the origins call the stream live or over, for at most 10 s | Chosen |

A broadcaster that is silent for over 16 s still outlasts its gateway. Viewers need no such delay: they abandon a
connection after 1.5 s of silence.

The generator change removes 99 of the 13,638 faults of seeds 0 to 999; 90 of them are takeovers. It cannot know which
broadcasters a random kill hits, so it also omits some takeovers that would have had a target.

After the three changes, each of the five seeds was run once more, and passed.
