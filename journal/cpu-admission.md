# Admitting and shedding by CPU

**Problem.** Admission counted link bytes. The only CPU rule cut the link rate by a tenth after 3 s of late writes, ignored ticks that were over a second apart, and
restored the rate over 35 s. It was slow when needed, and a catch-up on a full link triggered it.

| Question | Options | Choice |
| --- | --- | --- |
| What does a client cost? | Constants; least squares; a multiplicative update of positive coefficients | The last. Costs differ several times between machines, and the classes are collinear in a ramp, where least squares can go negative. |
| How much CPU is there? | The quota; run time over run and wait time; what the process got while late | The quota, lowered to what it got only while it is both waiting and late. Wake-up latency makes the ratio useless at low load. |
| How does CPU enter the limits? | A lower link rate; a second test in the one free-capacity function | The second. The reserve, redirects and the autoscaler inherit it, and it recovers as soon as the CPU does. |

In `starved.yaml`, an edge whose quota fell from 0.5 to 0.04 cores began to shed at the next tick. A central relay at 0.02 cores moved its viewers with no miss.

## Wrong guesses

- **Headroom in multiples of the present load,** before the first viewer's cost is known. A relay whose only load was subscriptions to streams that were not live had a
  reserved rate of 0, and so no capacity: it queued every broadcaster. It looked like an effect of a busy machine.
- **Handshakes get the estimated cores.** Under contention the estimate is a lower bound that grows slowly, which by calculation leaves resumes about 3 handshakes a second, and nothing shows
  that more was available. They may now try twice the estimate while the relay is on time. Its gain was not measured by itself.
- **Recovery is over when the CPU returns.** After 20 s of four busy loops per core, viewers were all on time within 7 s, but stayed 2.8 s behind for 8 s: the backlog had only the spare 23%
  of the link to clear in. A viewer whose segment expires twice within ten is now skipped to the newest. Its gain was not measured by itself either.

## Saturation

`make test-saturation` passed with goodput 0.856 before and 0.875 from 10 s after, and a delivery p99 of 0.80 s. It runs without shaped links, so that every process has the same
priority. With them, `vokalo simulate` runs edges at nice 15, where a busy loop weighs 28 times as much. Two such runs on four cores failed. One had its goodput back, with a p99 of
1.84 s. In the other, the load generator's own retries, 147,000 handshakes begun, used most of the cores, and delivery took 25 s to recover.

At equal priority the relays need less than their fair share, and hardly notice: four runs on idle machines had no miss, and a p99 of at most 0.82 s throughout. On a machine with other work, two
runs failed when the load generator stalled for 2.5 and 6.5 s, well after the busy loops; in one of them the loops had not started at all. The check needs idle cores.

Later, on idle 8-core virtual machines, with the test's scenario, loops and limits:

| Links | Runs | Goodput before, and from 10 s after | Delivery p99 |
| --- | --- | --- | --- |
| Unshaped | 3 | 0.855 to 0.856; 0.874 to 0.875 | 0.8 s throughout, and no miss |
| Shaped, edges at nice 15 | 5 | 0.855 to 0.857; 0.897 to 0.927 | Up to 18 s meanwhile; about 3 s at the end, under 1.5 s after 8 to 9 s, and at most 1.0 s from 10 s on |

The shaped runs pass with about a second to spare. What takes the time is the 2 s of backlog, which has only the unreserved part of the link to clear in.

## Joins beyond the handshake rate

In `https-sale.yaml`, three edges get 267 joins a second each. On virtual machines where an RSA-2048 signature takes 1.75 ms, an edge answered 220 to 285 a second, and
`join_answer_p99_s` failed; the signature was 55% of all CPU time. No order of the queue helps below that rate:

| Queue of joins | Handshakes a second in overload | Connections closed a second |
| --- | --- | --- |
| Newest first, closed after 2 s (kept) | 180 to 200 | 550 |
| Oldest first, closed at once beyond 1.2 s of backlog | 180 to 220 | 3,400 |
| The same, and no hedged attempt for 1.2 s | 190 to 210 | 2,800 |

Closing early only made clients return sooner, and the backlog lasted longer.

Once the handshake was cheap enough for the arrivals, joins still went unanswered in the 4 s in which the edges filled: the redirects from the first full edges doubled the
handshakes at the others. A busy relay now advertises only the redirects that it can handshake, so the rest are queued at once and redirected later, from their kept connections.
On seed 200 and the same machines, that took `join_answer_p99_s` from 2.49 to 0.30 s and the unanswered joins from 5,712 to 671, with goodput 0.953 and 0.957; one run each.
On machines whose edges handshake only 240 joins a second, it stays above 4 s.
