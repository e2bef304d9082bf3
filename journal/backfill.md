# The backlog of an epoch that has left the air

## The problem

[Resending](resends.md) a cut of 10 s takes about 140 s, and only an epoch that was on air could resend. Every way off the air lost the rest:

| Event | Wait for the last acks |
| --- | --- |
| `vokalo publish` ends, or a stock encoder's stop window does | 10 s, in which viewers waited for the end too |
| An encoder's connection is lost, or its codec parameters change | 0.6 s |
| A change of ladder | 0.5 or 2.5 s. Later connections could ask about the segments, but not send them |
| A takeover, such as the same encoder's next connection | None |

## Options

| Option | Result |
| --- | --- |
| Stay on air until the backlog is stored | Not built. Viewers wait minutes for the end, and a takeover cannot wait |
| Resend earlier epochs on the next epoch's connection | Not built. An end has no next epoch, and a takeover's is another process. Each chunk would need its epoch's grant and ladder |
| **Attach the epoch again, only to store** | Chosen. It reuses resumes, handoffs, queries and the budget of resends, and replaces the four messages about earlier epochs |

The fence kept two things from a lower epoch: the air and the disk. Only the first is needed, since a key includes its epoch, which has one writer.

Release 5e76e0c would ignore a new flag, and put an ended epoch on air again. A backfill therefore has a header and a frame type of its own.

The timeout counts from the latest stored segment, so every broadcaster must make progress. Those that had stopped sending were served in a fixed order,
in which the last waits for all the others. They now take turns. A backfill also counts as load of the halls: by arithmetic, the share of
"one stream" would otherwise grow with every broadcaster that ends.

## Result

In `TestBroadcastersThatEndAfterACutStoreTheirBacklogs`, 20 of 21 sellers end in or just after a cut of 6 s. Of 438 segments, 338 were acknowledged before, and all are now.

A first version of that test sized the site's ingress by its load. The link then shrank as the sellers ended, and the backfills filled it.
