# Changing the ladder during a broadcast

## Problem

An epoch had one ladder, and a new epoch interrupted the viewers. So a broadcaster either fitted with every rendition or waited. In the model of
`seller-rush.yaml`, 0.665 of the broadcasters were on air.

## The switch

| Option | Verdict |
| --- | --- |
| A ladder record within an epoch | Rejected: every relay, the store and replay take an epoch's renditions as fixed, and both halls would have to admit the change at the same segment |
| Close the epoch, then open the next | Rejected: the open takes a round trip to the directory and both halls, and a refusal leaves the broadcaster off air |
| Open a standby epoch beside the running one, and switch at a keyframe | Chosen. Admission is over before anything changes, and a refusal costs nothing |

The new status names the previous epoch's last segment, so a viewer knows that it has missed nothing. Viewers follow a rendition by its name, since its index changes.

A seed of the deterministic simulator found one fault: an upgrade that was ready at once moved the first chunk to another epoch than `GetPosition` had named.

## Who starts low

| Option | Verdict |
| --- | --- |
| Everyone who accepts it | Rejected: on an idle cluster each broadcast would change its ladder for nothing |
| Only after the whole ladder is refused at a lower threshold | Chosen. The threshold falls with the rate of arrivals, so that a rush is admitted low before the origin is full |

## Result

`seller-rush.yaml` on three machines of 8 cores:

| Seed | Goodput | Reach | Ack p99, s | Acked share | Full ladders at the end |
| --- | --- | --- | --- | --- | --- |
| 205 | 0.955 | 0.997 | 0.18 | 0.990 | 1 |
| 206 | 0.959 | 0.997 | 0.21 | 0.991 | 1 |
| 207 | 0.957 | 0.996 | 0.23 | 0.991 | 1 |

## What remains

A viewer's reservation is for its own rendition, so an added rendition costs a relay nothing. A rendition whose own bitrate rises still needs the
[limits on higher bitrates](higher-bitrates.md).

## Acks from before a change

A change of ladder fences the previous epoch, and its connection was the only way to its acks. During a hall's outage the last segments were
reported lost, though repair later gave them to both halls. Waiting with the change does not work: an encoder's new resolution forces it. Keeping the old
connection open would need resumes of a fenced epoch. The next epoch's connection now names those segments, and the gateway queries both halls.
The messages have new types, because an older origin would ignore an added epoch field and answer for the wrong epoch.
[Backfills](backfill.md) have since replaced them, because they could not resend.
