# Stock encoders: bitrate, silence, stream keys and RTMP answers

## The declared bitrate

An encoder that states no bitrate was declared at 1.5 times its first second. From a covered lens that was 175 kbit/s. The
reopen at 2.7 Mbit/s raised every viewer's cost 15-fold, and 16 of 36 admitted HLS players were cut.

| Option | Verdict |
| --- | --- |
| Measure for longer | The lens can stay covered for any time |
| Constant bits per pixel | A value that is right for 720p is too low for 360p, or wasteful at 1080p60 |
| 4 Mbit/s at 720p30, times pixels^0.75 and frame rate^0.6 | Chosen: 1.6 Mbit/s at 360p, 4.2 at 720p, 7.5 at 1080p, 11.3 at 1080p60, with audio |

The exponents are rules of thumb, not fitted to measurements. The frame rate counts as at least 30, because a phone lowers it
in the dark, which is exactly the covered-lens case. The price is that a still 1080p picture with no stated bitrate reserves 7.5 Mbit/s.

**Lowering** conflicts with this: lowering to what a covered lens sends would bring the fault back a minute later. So the estimate is
its floor. The first design reused the raise, which suspends and then opens. That turns a healthy broadcast into a newcomer: with the
directory down, a queue at the gateway or an expired token, it would go off the air to save capacity. Probing with a grant request covers
only two of those three. Lowering therefore opens the new epoch first, at a moment when every complete segment is acknowledged, and gives up
at the first refusal.

## A silent uplink

The adapter's publisher kept sending keepalives, so viewers saw "live" until the 15 s idle timeout.

| Option | Verdict |
| --- | --- |
| Close after 2 s | Drops every phone that crosses a tunnel, and slides at 0.5 frames/s |
| Suspend, and open a new epoch when media returns | Needs the directory, and late bytes of a dead connection would supersede the encoder's new one |
| Close the publisher's sockets and block its dials | Chosen. It is an ordinary resume in the same epoch, with no protocol change |

The state travels in the next heartbeat, up to 1.2 s later. The first timeout, 2 s, measured 2.9 s in Chromium's player, but its worst case
is 3.2 s. With 1.5 s the worst case is 2.7 s. The same script then measured 2.7 to 2.9 s, including its polling, since the same heartbeat carried the state; a stopped ffmpeg showed after 1.8 s.
A fixed timeout would flap with 8 s fragments, so the duration of the last burst is added.

## Short stream keys

A publish JWT made a key of over 200 characters, and cameras take 128.

| Option | Token | Verdict |
| --- | --- | --- |
| Binary claims with Ed25519 | 103 characters | Leaves 18 for the name, so a UUID does not fit |
| A random key stored in the directory | About 22 | Needs a write per seller, and a directory lookup for every bad key |
| Binary claims with a 128-bit HMAC | 39 | Chosen |

Relays can compute that MAC, so a stolen relay key can now make publish tokens. It could already get a grant for any stream from the
directory, which trusts relays to check tokens; what is new is that the thief needs only a public port. The key is derived from the ticket
secret, so old clusters need no new file on relays and rotation covers it.

## RTMP answers

From the sources of OBS's librtmp, RootEncoder's `RtmpClient` and HaishinKit's `RTMPStream`:

| Encoder | Waits for | Fails on |
| --- | --- | --- |
| OBS | `connect`, `createStream`, `Publish.Start` | `NetStream.Failed`, `Publish.Rejected`, `Publish.Denied`; `Publish.BadName` in newer versions |
| RootEncoder | The same; a ping response | `Publish.BadName`, `Publish.Failed`, `Connect.Rejected`, `Connect.Closed`; `_error` for most commands |
| HaishinKit | The same; results of `releaseStream`, `FCPublish`, `FCUnpublish`, `deleteStream`; `Unpublish.Success` after `closeStream` | Any status whose level is not `status` |

Only `BadName` is common to all three, and it means a wrong key. Other failures are sent twice, as `Publish.Failed` and `NetStream.Failed`.

A type 3 chunk may or may not repeat the extended timestamp. Comparing four bytes at every chunk would misread a payload that starts with
01 00 00 00 at timestamp 2^24, so the first chunk without it decides for the whole connection.

## Silent connections

1,024 silent connections filled the set-up slots, and newcomers were closed. A limit per address would still lock out encoders behind the
same NAT. A full pool now evicts the oldest connection of the largest source, with separate pools before and after the handshake. With 1,110 silent
connections a second from the encoder's own address, 0 of 20 encoders were refused, in each of three runs.
