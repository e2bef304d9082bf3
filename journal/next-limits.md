# The next limit

**Question.** What breaks first when the surge is steeper, more machines are slow, or there are more sellers, channels or regions? And what binds at the next target?

**Answer.** Admitted viewers first suffer when the copies of many channels outgrow a site's link that is **not declared**. With `relay.site_mbps` the same loads only queue newcomers.
A steeper surge and more sellers cost waiting time, and broke no promise. At the next target, the archive binds first, and then the site's link.

## Method, and what it leaves out

The runs are of the deterministic simulator at eadf337b, with every client simulated, as by `vokalo plan --exact`. Each is one run with seed 1 unless stated, and 45 to 70 s long.
The renditions are those of `full-scale`, half of the viewers accept a lower one (90% in `slow-machines`, none beside the sellers), and all use the native protocol. No cloud relay is rented.

| Not modelled | Consequence |
| --- | --- |
| The CPU of origins, of the directory and of ingest protocols; memory, descriptors, network cards and a disk's rate | The sellers' real limits are missing. They are [computed below](#the-next-target-on-paper) from benchmarks |
| TCP's slow start and congestion window | Joins and full links do better than real ones. A full site's link once cost [18 times](site-budget.md#real-processes) the predicted misses |
| Hosts that stall several nodes at once | Slow machines do better than real ones: see [the full-size runs](full-size-runs.md) |
| A viewer's round trip, as admission sees it | Every viewer is gathered. Distant ones are [not always](bugs/gathering-oscillates.md), so real copies grow faster |
| The size of the fleet | These have 6 to 50 edges, so every hint lists every relay |

## The surge's steepness

Six edges of 4,500 Mbit/s, as in `full-scale`, with real bytes and, with TLS, two cores each. One channel rises from 200 to 20,000 viewers beside 2,800 others.
The target is the row of 15 s. A cell has the join answer's p99, and the reach 18 to 29 s after the surge's start.

| Rise within | Joins a second at each edge | Plain | ECDSA | RSA-2048 |
| --- | --- | --- | --- | --- |
| 15 s | 220 | 0.09 s; 0.855 | 0.15 s; 0.855 | 0.20 s; 0.855 |
| 5 s | 660 | | 0.24 s; 0.853 | 0.18 s; 0.852 |
| 1 s | 3,300 | 0.13 s; 0.794 | **1.4 s**; 0.818 | **3.8 s**; 0.847 |
| 0.2 s | 16,500 | 0.15 s; 0.744 | **2.0 s**; 0.808 | |
| 1 s, with half a core | 3,300 | | **8.2 s**; 0.851 | |
| 1 s, to 80,000 viewers | 13,300 | | **7.5 s**; 0.221 | |

- **Breaking point:** between 3 and 15 times the target's steepness with TLS, where answers exceed 1 s. No run had a violation.
- **Shape and cause:** joins wait for the CPU of their handshakes, which get only what admitted viewers leave. Two cores make about 3,000 ECDSA or 1,000 RSA handshakes a second in the model.
- **A second effect:** a surge within a second leaves reach up to 0.11 lower, for as long as those sessions last. Its first arrivals get their requested rendition before the growth is measured, and are never lowered.
  At 0.2 s, 3,898 viewers ran lowered, against 6,763 at 15 s. At 18c5b923 the plain runs of 1 and 0.2 s reached 0.794 and 0.750.

## Slow machines

`slow-machines` for 70 s. Half of the slow edges get 0.02 cores for 4 s in 10, and the others pause for 1.6 s in 6. Reach is that of 30 to 66 s.

| Slow edges of 50 | Seeds | Reach | Lowered resumes | Queued at the end | Missed |
| --- | --- | --- | --- | --- | --- |
| 2% | 1 | 0.998 | 0 | 0 | 0 |
| 6% | 1 | 0.996 | 6 | 0 | 0 |
| 10% | 1 | 0.991 | 8 | 0 | 0 |
| 20% | 1 | 0.969 | 478 | 83 | 0 |
| 30% | 1 to 3 | 0.949 to 0.951 | 799 to 876 | 1,748 to 1,883 | 0 |
| 40% | 1 to 3 | 0.948 to 0.949 | 1,053 to 1,219 | 1,905 to 1,965 | 0 |
| 50% | 1 to 3 | 0.947 to 0.949 | 1,520 to 1,558 | 1,905 to 1,969 | **13**, 0 and 0 |
| 30%, two of six central relays and an origin | 1 to 3 | 0.949 to 0.951 | 830 to 893 | 1,900 to 1,928 | 0 |

- **Breaking point:** from 20% the healthy edges are full, and from 30% hardly a newcomer is admitted. Segments were missed only at 50%.
- **Shape and cause:** displaced viewers are lowered and newcomers queue, since a penalized edge is kept empty. At 50% viewers move between edges that stall in turn, and one segment is lost when several stall in the same second. At 18c5b923 that seed missed 5.
- **Real processes break sooner:** `slow-machines`, at 20%, [has missed about 20 segments](stalls-that-add-up.md) on two seeds of three.

## Sellers

Two shards of 2,560 Mbit/s, four central relays, and 3,000 viewers. The sellers rise from 80 within 15 s, at a twentieth of the bytes.

| Sellers that arrive | On air at the end | Ack p99, s | Viewers' reach | Violations |
| --- | --- | --- | --- | --- |
| 1,000 | 967 | 0.81 | 0.999 | 0 |
| 3,000 | 984 | 0.74 | 0.999 | 0 |
| 6,000 | 984 | 0.90 | 0.999 | 0 |

- **Breaking point:** the halls' ingress, at 192 sellers for each Gbit/s. The others are queued, and six times the capacity disturbs nobody.
- At a hundredth of the bytes, 6,000 sellers raised the ack p99 to 4.6 s. That is probably the refusals, whose bytes are not divided.

## Channels and regions

Both multiply the copies, so they are one limit. A cell has the reach, the missed segments and the dropped sessions.

5,000 viewers arrive within 16 s and spread evenly over the channels, at 24 edges in four regions. The site's link has 2,500 Mbit/s, and the bytes are a tenth.

| Channels | Link not declared | Declared |
| --- | --- | --- |
| 80 | 0.996; 0; 0 | |
| 160 | 0.989; **291; 105**. Seed 2: 0.989; **305; 73** | 0.961; 0; 0 |
| 640 | 0.713; **8,392; 748** | 0.609; 0; 0 |

2,000 viewers of 200 channels (Zipf 0.7, no home region) arrive within 20 s, and a sale of 5,000 follows. There are 48 edges, the link has 2,000 Mbit/s, and the bytes are a twentieth.

| Regions | Link not declared | Declared |
| --- | --- | --- |
| 2 | 0.998; 0; 0 | |
| 6 | 0.987; **1,045; 106** | 0.974; 0; 0 |
| 12 | 0.968; **589; 96** | |
| 24 | 0.958; **373; 47** | |
| 48 | 0.983; **253; 35** | 0.974; 0; 0 |

With 100 channels, Zipf 1 and 2,500 Mbit/s, 2 to 48 regions had no violation. The site's bits for each delivered bit rose from 0.14 to 0.21.

- **Breaking point:** the copies reach the rate of an undeclared link. The number of channels or regions has no limit of its own.
- **Shape:** the link saturates for about 7 s, the parents end the least watched copies, and those viewers are queued. Some then wait behind newcomers. The link fills again when its limit is probed.
- **Cause:** sellers whose segments end at different times make no burst, so the link gives no warning. With 6 regions it queued 20% of the time at 94% of its rate, and 40% at 102%.
  Copies are limited from 50% on, which came at 110%.
- **Not fixed:** a lower bound would not help, since 10% came at 85 to 89% and the evidence is 2 s old. It would also limit copies on links that are far from full and carry a sale's bursts. Declare the link.
- At a hundredth of the bytes, 640 channels missed 2,479 segments on a declared link too. Control messages, which are not divided, are the likely cause.

## The next target on paper

10 million viewers, 100,000 sellers, 1,200 edges in 12 regions and 400 cloud relays. The mix is that of `full-scale`: a viewer requests 1.52 Mbit/s, a seller sends 4.16,
and 87% watch one sale that fills in 15 s. The costs are from [performance](../docs/performance.md), measured over loopback and extrapolated linearly. **None of this was run, except the directory's row.**

| Part | Need | From | Verdict |
| --- | --- | --- | --- |
| Links of edges and cloud relays | 17 Tbit/s | 744 viewers of 1.2 Mbit/s for each Gbit/s | 1,200 edges of 10 Gbit/s and 400 cloud relays of 12.5, with no margin. The edges alone hold 11 million if half accept the lowest rendition |
| An edge's CPU | 0.9 cores natively, 1.3 with HLS, 2.4 with Low-Latency HLS | 9% of a core for each Gbit/s with TLS | 8 cores leave a factor of 2 for a network card, and the joins |
| Its joins | 480 a second: 0.3 cores with ECDSA, 0.7 with RSA | 597 and 1,460 µs | Twice the target's steepness, and below the limit above |
| Ingress of each hall | 513 Gbit/s | 195 streams for each Gbit/s | 64 shards of 8 Gbit/s, so 128 origins. **64 is the maximum,** and gives each shard four of the 256 groups |
| An origin's disk | 810 MB/s, and 2.9 TB an hour | 520 KB/s for each stream | 2,716 MB/s were acknowledged, but that disk also fell to 430 to 800 MB/s. It needs a worst rate of 1,600 |
| All disks | 187 TB an hour in each hall | | An origin with 30 TB is full in 10 hours, so a service needs the archive or a short retention |
| The archive | 810 MB/s for each shard | It keeps up at 239 MB/s, and failed at 398 on a shared machine | **Not shown, by a factor of 3.4.** At 239 MB/s, 64 shards hold 29,000 sellers |
| The site's link, inbound | 416 Gbit/s | | Twice that for gateways outside the site |
| The site's link, outbound | 560 Gbit/s of copies when gathered, 1,270 when not | See below | 650 or 1,480 Gbit/s, since copies take 86% of it |
| Links of central relays | 1,390 or 2,100 Gbit/s | Those copies, and 832 to the halls | 70 or 105 relays of 25 Gbit/s, at 80% |
| Gateways' CPU | 145 cores natively, 180 with RTMP, 800 with WHIP, 1,240 with SRT | `make bench-ingest`; the native cost is scaled to three renditions | 2 to 16 cores on each of 80 relays. Converting WHIP's audio adds 2,500 cores |
| Ladders | 48,000 cores for all sellers | 0.48 cores each | Only for the most watched |
| The directory | 21% of the mutex, 2.7 cores and 0.9 GB at most | `make bench-fleet`, at 1,600 relays, 100,000 sellers and 80 origins | Passes at 2,000 opens a second. 90,000 opens in 15 s are 6,000 a second, which was not measured; at 2,000 they take 45 s |

The copies are the expected number of renditions that each region or edge watches, with Poisson audiences, Zipf 1, and half of a channel's viewers in its home region.
A stream with 16 viewers at an edge has a copy there, and two from 100. The sale's two feeds add 13 Gbit/s to the figures below.

| Viewers of the long tail | Channels; edges; regions | A perfect regional tree, Gbit/s | Gathered | Not gathered |
| --- | --- | --- | --- | --- |
| 300,000, as in `full-scale` | 40,000; 600; 12 | 148 | 154 | 305 |
| 1.3 million | 100,000; 1,200; 12 | 520 | 546 | 1,258 |
| The same | 100,000; 1,200; 24 | 585 | 611 | 1,212 |
| All 10 million, with no sale | 100,000; 1,200; 12 | 1,848 | 2,090 | 7,143 |

**What binds, in order:**

1. **The archive,** at about 29,000 sellers by what has been measured. That is below today's target too, unless the halls keep everything.
2. **The site's link,** by the long tail and not by the sale, which takes 2% of it. The same audience without a sale needs four times as much, and edges that are full gather nothing. More needs several sites, which the design lacks.
3. **The 64 shards,** at 125,000 sellers with origins of 10 Gbit/s. Faster origins need faster disks than were measured.
4. **The rate of opens,** which delays a surge of sellers and loses nothing.
