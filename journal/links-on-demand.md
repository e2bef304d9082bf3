# Links on demand

**Problem.** Every relay kept a link to every parent, with five heartbeats a second one way and one back. At 1,600 relays and 80 central relays that is
128,000 links, and 1,600 at each central relay, before any video.

Only regional parents and the last option were built.

| Option | Links at a central relay | Verdict |
| --- | --- | --- |
| Slow heartbeats on idle links | 1,600 | The sockets, the goroutines and the handshakes after a restart still grow with the product. It needs a new frame to wake a link |
| Each edge uses a few fixed central relays, which pull from the holders | About 60 | A further hop and a further detector for every stream, and twice the central egress for the long tail |
| [Regional parents](regional-copies.md) | Fewer in use | Built. Each edge then links to every edge of its region, and a failover still needs the central links |
| A standby link for every route | Grows with the streams that an edge carries | An edge with 50 streams would link to most of 80 parents |
| A few standing links, and the others on demand | 64, plus those in use | Chosen. It changes no protocol |

The standing links remain because a relay judges the site by several parents at once. Gathering by group keeps the links in use few: an edge of a region
of 100 gathers about 3 of the 256 groups.

## Failover

A route dials its other holders at 300 ms of lag, and leaves at 550 ms. The table has the worst delay of a segment or part in the router's test network,
in virtual time, over 34 instants of the fault. A dial is three round trips.

| The parent | Standing link | Dial of 60 ms | 120 ms | 240 ms |
| --- | --- | --- | --- | --- |
| Falls silent | 630 ms | 630 | 630 | 630 |
| Falls silent, with parts | 430 | 430 | 450 | 570 |
| Is killed | 20 | 80 | 140 | 260 |
| Loses both halls | 630 | 700 | 760 | 880 |

The silent parent, which the 4 s are budgeted for, costs what it did. The last row is a real loss, since that parent's heartbeats stay punctual until they
report the halls. A stream with a [second feed](second-feed.md) pays none of these.

In the deterministic simulator, 100 edges and 32 central relays with a round trip of 80 ms lost a parent by a pause or a kill, or a whole hall, on three
seeds each. No run missed a segment, with all links or on demand, and the slowest deliveries agreed within 40 ms. On demand had half of the links. Its
first picture had a 95th percentile of 0.49 s instead of 0.25 s, since those viewers came within 8 s of the start and found no link open.

## Cost

| Fleet | Links at each central relay | Cores of each central relay, idle |
| --- | --- | --- |
| 0001eadc, 190 edges and 10 central relays | 199 | 0.058 |
| On demand, the same | 60 | 0.023 |
| On demand, 1,520 and 80, with 1,000 sellers and 21,000 viewers, in the deterministic simulator | 91, against 1,599 | |

The cores are those of whole processes over 29 s, one run each, on a machine that other jobs shared. A link thus cost 0.25 ms a second here, and 91 of them
with the rest of the process come to 0.03 cores. At the 1 ms that was measured earlier, the 60 standing links are 0.06 cores. In the simulated fleet the largest
stream had four viewers for each edge, so it was gathered. A sale adds two links in use to each edge, at its own holders.

The full fleet did not run as processes. 1,600 relays did not become ready on 12 shared cores, nor within 90 s on 32 idle ones. There the central relays used 0.03 to 0.05 cores
each, which proves nothing on a saturated machine. 420 on 8 cores stayed overloaded. In the latter, unsteady relays
dialled new witnesses every 2 s, 60,000 links in all, which sustained the overload. That needs relays that share processors.
