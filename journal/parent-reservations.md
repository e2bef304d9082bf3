# A parent answers before an edge admits

**Problem.** A request for a rendition had no answer. Edges guessed a parent's free capacity from two heartbeat bits, a random hold of up to 4 s and an exemption
for crowds. Newcomers that arrived within half a second overbooked the parents (`added-renditions-overbook-parents.py ARRIVAL=burst`), and the cached segments
of HLS players at 60 cold edges made the parents late. [Admission](../docs/internals/admission.md#full-parents) describes what replaced the guess.

## Options

| Option | Outcome |
| --- | --- |
| Answer the request itself | Not built. It would save the first picture one round trip, but an HLS join, a native join and an upgrade start at different cursors, and media would flow for viewers that the edge then refuses |
| A standing credit for each link | Not built. A parent's credit is not backed by the halls, and 600 edges can spend theirs at once |
| A reservation that carries no media; chosen | One mechanism for joins, upgrades, moves and second feeds, and for halls as for parents. The burst case passes |

## Steps

All figures are from the deterministic simulator.

| Change | Before | After |
| --- | --- | --- |
| A refusal says whether the halls or the parent are full. Trying the second parent after a hall's refusal split a stream over two parents, and doubled its reads | A pause of a parent at halls that are 80% used: 13 misses in 1 of 8 seeds | None in 8 |
| After 50 ms one hall's grant is enough | `miss-storm`, with one hall paused: joins waited until it was silent for 550 ms, p99 0.39 s | Not measured again |
| Cached segments must fit 350 ms of the spare link, less the sellers' rate. One second was my first guess, and is above the 550 ms at which subscribers leave | 60 cold edges: 5 to 61 misses in 4 of 6 seeds | None in 6 |
| A subscription to the status alone reserves nothing | Queued viewers kept a parent full | The exception to the linger is deleted |

## Cost

| Case | Without reservations | With |
| --- | --- | --- |
| `swipe-feed`: reach; join p99 | 0.863; 0.16 s | 0.863; 0.37 s |
| 38 cold streams within 2 s at halls that end 80% used: join p99, 8 seeds | 0.22 to 0.29 s | 0.59 to 0.81 s, and some newcomers queue for a second |

The further round trip is slow where the link is in a burst, since an answer overtakes waiting media but not what the kernel holds.
