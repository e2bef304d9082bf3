# The last segments before a change of ladder, a takeover or an end

## Problem

The history checker's `cuts` scenario cuts one relay from its upstreams at a time. On 0001eadc it failed in 2 of 5 runs here, each time by one or two missed HLS segments.
That was too rare to find the causes, so a copy had twelve cuts, 400 viewers, and a change of ladder or an end every 5 s on every stream.

| Cause | Seen as | Fix |
| --- | --- | --- |
| A new HLS feed pulled the variant's present index, which the previous ladder lacked | Gaps for the last one or two segments | It also pulls the previous index, for 3 s unless that is used |
| The next show erased the ended one from every cache at once | An empty final playlist | A stream keeps the ended status for 15 s and its fresh segments, and passes both downstream |
| A handoff into an ended show got 410, and a viewer returns to its old relay after any refusal | The viewer stayed at the cut relay, and missed the next show | It is admitted, to be sent the end |
| A segment overtook the status of its epoch, which waits for both halls if it is an end | A segment outside the session's epoch | The fan-out holds it back |
| A request for a listed segment waited 3 s at a relay that had handed its session off | A late segment | Losing the upstream retries the waiting requests |
| A first playlist took the pause of a takeover for a hole | Gaps | It reaches across the start of an epoch |

With the first fix alone, two runs of the copy had 153 and over 90 violations. With the first four they had 3 and 0.

## Rejected

Sending the ended status as an ordinary status before the live one needs no new frame. But a join that waits for the first status at a cold relay would then get 404.

## Wrong guesses

The first fix applied only to a feed that had listed nothing. A feed can also be behind: it has listed an earlier epoch, and no request has made it pull the next one's index.
