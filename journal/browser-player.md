# The picture on a phone

## Problem

The video tests had a keyframe in every segment, and read the element's clock, which advances over a frozen picture. With 2 s keyframes and presented frames, the player
over hls.js froze for 3 s at a drain or a kill and for 29 s on a frozen relay. After a fall to 600 kbit/s the native player froze for 7 s, and `realtime` over HLS never stepped down.
At a 250 ms round trip that mode was frozen half the time. Those figures are from the report that started this work; the others here were measured on loopback with Chromium 156 and hls.js 1.7.4.

## A change of relay over HLS

To hls.js another pathway is another level. It appends the initialization segment again, after which a browser needs a keyframe, and half of the segments have none.

| Option | Why, or why not |
| --- | --- |
| Timeouts in the configuration of hls.js | Not built. A relay holds a reload while the seller stalls, so a timeout of 1.5 s would move a whole audience at each stall. The decoder is still reset |
| Drop hls.js, and feed the native pipeline from playlists | Not built. It is the least code, but the option `Hls` would be ignored without notice |
| **A loader that shows hls.js one pathway** | URIs are renamed by media sequence number, and the loader resolves them at whichever relay answers. Nothing is reset, and the CDN is one more pathway |

Longest time between presented frames, in seconds, with the fault in a segment with and without a keyframe:

| Fault | Native | HLS, timeout from the request | HLS, timeout from the last advance |
| --- | --- | --- | --- |
| Drain | 0.03, 0.03 | 0.03, 0.04 | 0.04, 0.04 |
| Kill | 0.03, 0.03 | 0.04, 0.07 | 0.04, 0.04 |
| Frozen relay | 0.04, 0.07 | 0.40, 0.10 | 0.07, 0.05 |

A wrong guess: that hls.js sends its blocking reload as soon as it has a playlist. Without `lowLatencyMode` it waits for most of a segment, so a timeout from the request ended a second late,
and the delay figure was 0.35 s short. That mode now stays on, and the loader removes the parts from a playlist when whole segments are needed.

A slow answer starts a hedge and does not end the first request. On a viewer's own slow link the first still wins, so a false alarm costs one handshake and no move.

## Slow links

The old rule needed two whole slow segments, which at 600 kbit/s take 7 s. The new one works on each read: time waited, less the time that the bytes play at the measured bitrate.

- The measured bitrate is used, and not each part's own duration, because a keyframe's part is late on any link that is only just fast enough.
- One wait counts for 0.2 s at most, so a loss of signal lowers nothing.
- The lower rendition is fetched from the last keyframe. Waiting for the next one would freeze for up to the interval. The replacement is held back until it has caught up,
  since appending a keyframe removes the frames that depend on the old one. A seek to the current position then restarts the decoder.
- The first read of a record or body is not counted. With HTTP/2 it brings 16 kB at no wait, which overstated the link by half: the player stepped to the middle rendition first, and froze for 8.9 s.
- The same rule chooses the level of hls.js, whose own choice never went down while it loaded parts.

A wrong guess, from its source: that hls.js returns to a keyframe by itself. For fMP4 it tests `keyFrameIndex !== -1`, and the index of a segment without one is undefined. Left to itself it loaded
a dependent segment and then the one before it; Chromium kept only the first frame of that, and the picture froze for 10.7 s. Playlists now mark dependent segments with a comment; a title in `EXTINF` came first, and broke a simple parser. The player loads
the next keyframe's segment while the old buffer plays, and seeks over the segments between. That also saves a download, at the cost of the skipped second. Only going forward froze `realtime` for 3.9 s when the link fell
just after a keyframe, so a keyframe's segment that was begun in parts is loaded again instead.

Seconds of frozen picture after a fall from 10 Mbit/s to 600 kbit/s, over HTTP/2 with a queue of 64 KiB in the link. Each row adds one change; the cells are the ranges of 1 to 6 runs.

| Change | Native | HLS | HLS, `realtime` |
| --- | --- | --- | --- |
| The new rule, with hls.js left to find a keyframe | 8.9 | 3.0 | 11.2 |
| First reads not counted; the player chooses the keyframe | 6.0 | 3.7 | Hung, waiting for a stalled buffer to play out |
| No hedge for 2.5 s after a step down | 4.7 to 6.6 | 3.2 | 4.4 |
| The relay discards an abandoned download; a begun segment is loaded again | 0 to 1.4 | 0.8 to 1.4 | 2.0 to 3.9 |
| The seek follows the append; a lower threshold with parts | The same | 0.3 to 1.6 | 1.3 to 2.2 |

Most of it was not in the player. Over HTTP/1.1 an abandoned request closes its socket. Over HTTP/2 the relay's kernel kept sending up to 512 KiB of the higher rendition, and the next answer waited over 2.5 s.
A smaller bound on unsent bytes would cost every viewer more writes, so the relay closes the connection instead, and only at a reset with a large backlog.

After a change of level hls.js looks up the buffer's end with no tolerance, and sometimes loaded the previous segment again, which froze a step up for 1 s. Every change now ends with a seek 0.1 s into the new segment.

hls.js fetches parts one after another, so a round trip above a part's length can never keep up. Fetching them in parallel would keep about half a second of delay, but hides the
link's rate from the rule above. The player takes whole segments instead, and had no freeze at 250 ms.

Chromium's own throttling does not apply to a request that is already running, so the first version of the test never slowed the native player. The tests use a proxy.

## Changes of rate

Where a change pauses the picture, catching up makes the player later: 20 changes a minute with a pause of 300 ms. A list of browsers would miss the next one, so the
player measures the position 0.4 s after each change. After two losses it catches up only by seeking. With the pause injected it made 2 to 4 changes in 25 s.

## Swiping

A still had two causes. A timeline that started at exactly 0 gave a first frame a time of -0.1 µs, and the browser dropped it. And the first picture waited for its
whole margin, which is over 1 s for a join just after a keyframe. It now waits 0.3 s, and the margin is gained at 94% of the rate. Twelve swipes reached motion in 0.22 to 0.54 s.
The cost is a smaller margin for up to 12 s after such a join.

## The delay figure

A relay's time in the session record would be exact, but does not exist for a CDN's cached answers. The fastest arrival so far needs no clock and works on every transport.
It omits the path's fixed delay, so the device's clock is still used when it agrees within 0.5 s.

## Tokens

A queue ticket could replace the token, as a resume ticket does. Then someone who polled a public stream before the policy changed would get into a private show. So the token
must still be authentic, and only its expiry is waived, for 6 hours.

## The margin of `smooth`

When video stops, the packager waits 1 s before it repeats a picture. With a margin of 1.05 s that stalled the player for 60 ms in 1 of 8 runs on a saturated machine, and in 1 of 6 other runs.
The margin is now 1.1 s, which makes the delay 1.37 to 1.40 s.
