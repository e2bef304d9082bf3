# Ingest under a shortage of CPU or disk

## Problem

Gateways and origins admitted broadcasters by link rate alone, and history was read without any limit but the link.

| Case | Before |
| --- | --- |
| Replay playlists requested during a sale | 27 GB read from the disk for the headers of segments, and acks 6 s late |
| More broadcasters than a CPU quota can carry | Every one was admitted, and all had late acks |

## Replay and repair

| Option | Verdict |
| --- | --- |
| A fixed byte rate for history | Rejected: too low for repair on an idle hall, and too high on a full one |
| A share of the CPU that live work leaves, halved while the disk is behind | Chosen, with a floor of 2 MiB/s so that repair always ends |
| Read only a record's header for a playlist, and one rendition for a download | Also done. The digest covers the header, which holds each rendition's checksum |

The same playlists then read about 50 MB. With 1,000 live viewers, none missed a segment in four runs, and the worst ack took 194 ms during downloads and
99 ms during playlists. The index read of an opening stream moved off the link's reader; `TestStalledIndexReadDelaysNoOtherStream` holds it there.

The store's batcher still reads the index for a new broadcast. A stalled disk delays acks then, which it does anyway, and not live video.

## CPU

An origin uses the [relays' model](cpu-admission.md) with four classes: broadcasts, ingest bytes, subscriptions and egress bytes. Unlike a relay it cannot
shed, since a stream belongs to its shard. An admission is final, so each of these errors ended in a collapse, with both halls on one quota:

| Wrong guess | Result | Change |
| --- | --- | --- |
| A process has its cgroup's quota to itself | The halls admitted 729 broadcasters, and acks took 28 s | Other processes' use of the quota is subtracted |
| The cost of a broadcast is steady | It varied by half within a minute on a shared host. One run in three admitted 556 and collapsed | Newcomers stop at 0.85 of the usual share |
| A late link is the gateway's fault | Gateways moved their broadcasters, who resent, and each reopening verified a signature | A saturated hall reports no spare rate, and verified grants are cached |

## Disk

The disk's rate is the declared rate divided by the share of time spent in writes. Timing every write made a nearly idle disk look full, because a small
write costs a sync whatever its size; only writes of 1 MiB or more are timed. A stall with no backlog queues nobody, since a newcomer does not prolong it.
