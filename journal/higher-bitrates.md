# A new broadcast with higher bitrates

## Problem

Relays repriced every session at a new epoch without asking admission. In `TestHigherBitratesNeverOverfillTheLink`, ten viewers
whose rendition grows from 3% to 20% of the link then reserve over twice the link. The overload handoff needs room elsewhere, so in a
full cluster every stream on the relay would be late. Scenarios cannot show this: their takeovers keep the bitrates.

## Options

| Option | Verdict |
| --- | --- |
| Refuse any increase above a fixed audience | Rejected: the threshold is wrong for an idle cluster and for a full one |
| Refuse whatever does not fit | Rejected for a reconnect. The RTMP adapter reopens by itself when an encoder outgrows its declaration, and a refusal would blank the largest stream for 30 s and then end it |
| Only limit each relay | Not enough: a takeover is a newcomer, and must not displace anyone |
| Limit each relay, and refuse a takeover that does not fit | Chosen |

Only the directory knows the audience, and only the origin knows both sets of bitrates. The grant already travels from one
to the other, signed, so it carries the headroom: half of the free rate plus a fifth of the reserve (its slack), divided by the viewers;
and the room of the stream's parents. Both halls decide alike, and nothing is added per segment.

A queued takeover keeps its grant, so the gateway has the directory sign it again at each retry. The headroom is a few seconds old, and absent just after a leader change. The relay's own limit covers viewers then. A parent at first had
no such second limit, which the audit exposed; see finding 12 in `audit.md`.

A viewer that does not fit is closed and not handed off, because it would be sent the larger segments until it had moved. The new
status arrives about a second before the first segment, which leaves time to resume. This was tested on loopback only.

Viewers now [follow their rendition by name](ladders.md), so these limits apply only when that rendition's own bitrate rises, or it is removed.
