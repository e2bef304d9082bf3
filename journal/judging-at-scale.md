# Judging 400 million deliveries from 20 MiB

## Problem

`full-scale.yaml` has 4.2 million viewer sessions and 400 million deliveries, on many hosts, and the records must stay well
under 64 MiB. A viewer alone cannot tell whether it missed a segment: silence may mean that the broadcast ended, and the
broadcaster may run on another host. Allowances also depend on fault targets that only the orchestrator resolves.

## Options

| Option | Size | Outcome |
| --- | --- | --- |
| Log every delivery | 400 MB at one byte each (computed) | Not built |
| One record per session | 64 MiB leaves 16 bytes each, before acks and relay history (computed) | Not built |
| Judge everything in the worker | Smallest | Not built: it must assume that a stream is live, and cannot apply allowances |
| Totals per second, plus the sequence holes of anomalous viewers | 19.7 MiB, judged in 2.5 s, 410 ns per segment (measured once) | Chosen |

The measurement is `go test ./internal/verify -run '^$' -bench .` with 64 workers, on 12 cores of a shared AMD EPYC.

## How it stays exact

- Order, gaps, content and renditions are decided in the worker.
- A viewer whose on-time segments cover its stay leaves nothing. Any other leaves open-ended sequence ranges, which the judge
  intersects with what the broadcasters captured. A viewer that receives nothing leaves one range of all sequences.
- Viewers with equal holes merge into one entry with a count, so an origin fault under 2 million viewers stays small.
- Lateness is computed from the capture time on the wire, which the system could falsify. Workers therefore save the anchor
  that each broadcast implied, and the judge compares it with the broadcaster's.
- For drains, each relay keeps only the union of its attachment intervals.

A seeded test compares the count with the definition applied to every segment of 20,000 viewers.

## Wrong guesses

- Holes as intervals of time looked simpler, but a takeover overlaps two epochs. A viewer left on the superseded broadcast has
  no hole in time, yet misses everything. Holes are in sequence space, and viewers that span a takeover are always saved.
- The first version saved every anomalous viewer up to a cap. An overloaded run, the one most worth fetching, would then have
  had the largest records. A worker now counts a viewer itself once it has 512 in detail and the miss is certain.

## Demand

Every worker expands the whole plan and keeps its share, so the plan is independent of the worker count and hosts can choose
viewers by entry edge. Named channels are planned in partitions of 32,768 viewers to bound memory. One of 32 shares of
`full-scale.yaml` takes 3.0 s (`go test ./internal/scenario/demand -bench .`, measured once).
