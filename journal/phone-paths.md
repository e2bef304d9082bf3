# Viewers on phones' paths

## Problem

In `phone-crowd`, viewers on the poor path (180 ms, 2% loss, 2 Mbit/s) missed 29% of their segments, and the first picture took 1.7 s at p95.
No run had been valid. The figures below come from a trace of every simulated viewer's dials, requests and segments, and of the relays' `TCP_INFO`.

*The third* is the scenario with a third of its crowd on 8 edges of 125 Mbit/s, for 80 s on 6 or 8 cores. Each figure is one run with seed 506.
Its small edges redirect more joins than the real ones, and its goodput has no ceiling, so only its rows compare with each other.

## Steps, on the third

| Step | Poor HLS segments that were late, of 2,500 to 2,900 | Dropped sessions | Part delay p99, s | First picture p50, p95, s | Dials for a join |
| --- | --- | --- | --- | --- | --- |
| Before | 1,344 | 11 | 1.12 | 0.479, 2.05 | 1.87 |
| BBR at any size; start and upgrade by the path; no parts and a low start on a long path; hedge by the round trip | 276 | 0 | 1.25 | 0.453, 1.71 | 1.57 |
| BBR restarts; HLS counts its round trips against the rate | 157 | 0 | 1.26 | 0.450, 2.00 | 1.61 |
| BBR from the accept; less gathering; and the seller's own BBR | not counted | 0 | 0.79 | 0.381, 1.82 | 1.38 |

"Late" includes about 100 first segments from before an admission, which nobody is owed. The changes of one row were not run apart, for lack of machine time;
the sections below give what each one's own cases showed. Until the last row, the part delay was the seller's: its CUBIC connection delayed the whole stream by up to 0.8 s.

## Round trips

The median time to the first picture over the path's mean round trip, for viewers of the sale. It includes the transfer, and about 0.3 at 70 ms for the generator's polls.
A failover runs from the lost connection to a native viewer's acceptance, or to an HLS player's next whole segment.

| Player | Least | 70 ms: before | Path rules | BBR from the accept | `initcwnd 24` | 180 ms: before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Native, direct | 3 | 4.8 | 4.8 | 4.6 | 3.8 | 5.0 | 4.7 |
| Low-Latency HLS, direct | 5 | 7.4 | 7.5 | 6.6 | 6.4 | 7.1 | 8.4 |
| HLS, direct | 5 | 8.4 | 8.6 | 8.0 | 7.4 | 9.2 | 8.5 |
| Native, with redirects | 6 | 9.4 | 8.6 | 10.6 | | | |
| Native, failover | 3 | 3.6 | 4.0 | 3.6 | | 3.5 | 3.6 in the full run |
| HLS, failover | 5 | 12.7 | 13.1 | 14.0 | | 7.4 | 7.8 |

The rows with redirects and failovers have 5 to 38 samples each, and show no change. The gain there is that fewer joins are redirected.

- **Starting low saved almost nothing here,** against the guess. During the sale nearly everyone already started low, for capacity. What remains is slow start:
  the lowest rendition's first part is 16 packets, and its first segment 35.
- **BBR from the accept** widens the window by the packets of the handshake and the playlists, which CUBIC does not count while it is idle. It saves HLS most of a round trip.
  Cutting the handshake into small packets would widen it further. That was not built: it evades the initial window, and adds losses to the handshake.
- **`initcwnd 24`** saves a native viewer 0.8 round trips on both paths, and HLS at 180 ms about one. Scenarios run without it.
- **A Low-Latency player at 180 ms lost 1.3 round trips,** because its first picture is now a segment and not a part. With parts, a third of its segments were late.
- **Gathering** redirected two thirds of the long tail's joins while the site's link was a fifth full. Without that, the full run's dials for a join fell from 1.42 to 1.16,
  and the long tail's native first picture from 0.58 to 0.39 s at 70 ms, and from 1.42 to 0.85 s at 180 ms. Its copies then took up to 390 of the link's 1,000 Mbit/s. Goodput did not fall.
- **The hedge** now waits four round trips once TCP is connected. Native dials for a join fell from 3.1 to 1.35 at 180 ms, and from 1.8 to 1.34 at 70 ms.
- **An HLS failover is the largest excess.** The second holder is often full, so it redirects the segment to a third relay, which costs another handshake and slow start. That is unchanged.
- The browser player's hls.js already loads the initialization segment beside the first media. Synthetic streams have none.

## What a path has delivered

A live stream leaves its path idle, so the kernel's delivery rate is mostly a lower bound. Quartiles of the samples, in kbit/s, of viewers on the lowest rendition (400) and the middle one (1,200):

| Path | Low, limited by the sender | Low, limited by the path | Middle, limited by the sender |
| --- | --- | --- | --- |
| Wi-Fi | 3,015 to 3,977 | 2,678 to 5,310 | 7,680 to 10,551 |
| LTE | 1,225 to 1,609 | 1,315 to 2,348 | 2,772 to 4,255 |
| Poor | 719 to 1,040 | 437 to 1,098 | 1,700 to 2,096 |

| Rule for an upgrade | Outcome |
| --- | --- |
| Only to the delivered rate | Not built: the table shows that a wide path of 180 ms would stay low for ever |
| Padding as a probe | Not built. It costs the edge's link during a sale, and delays parts on the path that it tests |
| 2.5 times a rate that the sender limited, 0.8 of another, three times in a row | **Chosen.** Of the poor path's native segments, 0.5% were of the highest rendition, which it cannot carry |

That rule alone kept viewers low for ever on an unlimited path of 100 ms when the next rendition had ten times the bitrate. The next one is now also tried after 12 s without a late write. Counting only samples that the sender limited left 2 of 6 viewers low.
`phone-crowd` was not run with this: its poor path will try the highest rendition more often.

The poor path reaches the middle rendition and then usually steps down again, since reads that wait for a retransmission count against it. Staying there would add goodput and late parts.

An HLS player first rose by the rate within its responses alone. At 2 Mbit/s it chose 1.2, and then needed 1.0 to 1.1 s for each segment with its two requests, so it drifted behind without ever seeing a slow read.
It now counts two round trips of each second as unusable.

## BBR's estimate

BBR's estimate stayed near the bitrate of whatever was sent, and fell to 113 kbit/s in 5% of the poor path's samples that the path limited. Restarting it every 4 s, and when it paces below a keyframe's need,
cut the poor path's late native parts from 829 to 528, and the delay line's frames by a fifth, since bursts stay whole. A connection with a backlog is restarted only below a new connection's rate, or it would overrun a full path every second.

## A viewer that cannot keep up

A native viewer that refuses a lower rendition and asks for 2.56 Mbit/s on the poor path must lose 27% of its segments. It lost 82%: two segments waited in the kernel, and only expired ones were skipped.
Half a segment of backlog and a skip to the newest keyframe made that 51%. The rest is its first seconds at each relay, and its own moves, which cannot help. Such viewers make four fifths of the class's misses.
Skipping by a forecast, before the first miss, was [built only later](first-picture.md): a viewer on a slow edge looks the same, and a handoff serves that one better.

## A wrong first round trip

With `TCP_DEFER_ACCEPT`, the kernel's first sample includes the time that the client takes to send its request: a pause of 200 ms on loopback read as a round trip of 200 ms. A path is therefore unknown until
data has been acknowledged, which the TLS handshake provides.

## `phone-crowd` in full

| Commit and seed | Machine | Goodput (0.85) | First picture p50 (0.35), p95 (1.0) | Poor path's misses (1%) | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before, and the first two steps, side by side; 506 | 16 cores each, on a busy host | 0.755, 0.762 | 0.65, 4.7; 0.58, 3.8 | 38%, 13% | Both void: stalls of 4 s |
| The first two steps and the seller's BBR; 506 | 32 idle cores | 0.826 | 0.369, 1.53 | 2.2% | Failed |
| With the rest; 506 | 13 cores | 0.840 | 0.358, 1.44 | 1.5% | Void: a stall of 0.28 s |
| All of the above; 1 | 14 cores | 0.855 | 0.340, 1.40 | 1.9% | Failed |

In the rows after the first, reach was 0.993 or more, the part delay 0.90 to 0.93 s at p99, and no session was dropped.
`auction` and `slow-edge` passed once each with these changes. `browser-crowd` was not run.

[Later work](first-picture.md) continues from here.

**The limit on p95 cannot be met with stock HLS players.** HLS players on the poor path are 4.6% of the joins, and need five round trips and 50 KB at 2 Mbit/s, which is 1.1 s. That leaves 0.4% for all others, and
29% of the native ones there take over 1 s too, since one lost packet or one redirect is enough.
Without the poor path, 3% of the joins take over 1 s. Goodput lacks the poor path's viewers, who get 26 to 36% of the bits that they ask for, and the long tail's HLS sessions, which end before their upgrade.

## In Chromium

`bench-latency` at 70 ms, 20 ms of jitter and 0.5% loss; see [performance](../docs/performance.md#capture-to-screen). SRS was not at hand.

A swipe's median was 0.13, 0.37 and 0.34 s in three runs. The two streams were probably gathered at different edges in the latter two, and a redirect closed the old connection, so each swipe paid for a handshake.
A relay now keeps an HTTP/2 connection that has carried a stream. Three runs then gave 0.11, 0.11 and 0.18 s. A preloaded swipe took 0.014 to 0.034 s in all six.
