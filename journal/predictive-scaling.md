# Predictive scaling

## Problem

Owned capacity is 70% of the peak, the crowd arrives in 15 s, and an instance takes 40 to 90 s to boot. Once admission
caps load, utilisation shows nothing of the demand. Ordering too little leaves a queue; ordering too much costs node-seconds.

## Prior art

From the project's research notes; the original sources were not reopened for this entry.

| System | What it does | What we took |
| --- | --- | --- |
| Netflix Scryer | Forecasts from history (FFT, regression), plans from throughput and start time, pads holidays by hand | Outside knowledge as an input: the sale calendar. Not the history models, since history has no signal for a step |
| AWS predictive scaling | Hourly forecast, launches 300 s early, only scales out, and the largest of all policies wins | The largest signal wins; launch one boot time early |
| Kubernetes HPA | Proportional target, 10% tolerance, scale-in by the highest advice of 300 s, none without metrics; at most doubles per 15 s | Hysteresis, a window maximum for scale-in, none without reports. Not the step limit: tenfold would take four steps |
| Knative | A 60 s average, and a 6 s one when load doubles; may grow 1,000-fold at once | Two time scales, and one-step orders |
| Holt-Winters | Level, trend and season, optionally damped | Only the damping. One damping constant cannot fit both a step and a slow ramp, so a burst is continued for 5 s, and only growth seen in eight consecutive 5 s windows for a whole boot |

## Comparisons (model results)

Every figure in this section is from `vokalo plan` at commit 5a39cc0 on the file's own seed, not from a real run. The model is
deterministic. Goodput is the file's first window, or the whole run for `second-wave` and `wrong-calendar`. It exceeds 1 where the
file's ceiling assumes less capacity.

| Scenario | Scaler | Goodput | Reach | Wait p99 (s) | Node-seconds |
| --- | --- | --- | --- | --- | --- |
| flash-sale | reactive | 0.965 | 0.975 | 29.6 | 2,598 |
| | + forecast (default) | 0.995 | 0.979 | 28.5 | 2,920 |
| announced-sale | reactive | 0.790 | 0.977 | 23.2 | 1,551 |
| | + forecast | 0.815 | 0.978 | 22.9 | 1,916 |
| | + calendar | 1.023 | 1.000 | 0 | 3,248 |
| | + both (default) | 1.023 | 1.000 | 0 | 3,248 |
| cold-burst | reactive | 0.972 | 0.758 | 161 | 1,972 |
| | + forecast (default) | 0.977 | 0.760 | 161 | 2,056 |
| second-wave | reactive | 0.807 | 0.921 | 49.0 | 1,947 |
| | + forecast (default) | 0.826 | 0.927 | 45.9 | 2,184 |
| wrong-calendar | reactive | 0.742 | 0.801 | 62.9 | 936 |
| | + forecast | 0.767 | 0.824 | 56.5 | 1,002 |
| | + calendar | 0.865 | 0.926 | 50.5 | 1,696 |
| | + both (default) | 0.881 | 0.936 | 44.0 | 1,726 |
| channel-jump | default | 0.983 | 0.999 | 0.9 | 84 |

The forecast buys up to 0.03 of goodput for 4 to 24% more node-seconds. The calendar removes the queue and doubles the
cost. Its gain in `wrong-calendar` is partly luck: instances rented for the false sale are still there for the real one.
(The p99 of `cold-burst` is viewers who gave up, who count with their whole stay.)

| Scenario | Admission | Goodput | Reach | Wait p99 (s) | Viewers queued |
| --- | --- | --- | --- | --- | --- |
| flash-sale | low, then upgrade | 0.995 | 0.979 | 28.5 | 17,710 |
| | as requested | 1.019 | 0.857 | 56.8 | 58,907 |
| announced-sale | low, then upgrade | 1.023 | 1.000 | 0 | 301 |
| | as requested | 1.053 | 0.994 | 10.1 | 10,204 |
| second-wave | low, then upgrade | 0.826 | 0.927 | 45.9 | 14,563 |
| | as requested | 0.813 | 0.816 | 95.2 | 26,770 |

Admitting low costs up to 0.03 of goodput, and gains over 0.1 of reach in an unannounced surge.

| Reserve factor | flash-sale goodput | reach | node-seconds | cold-burst goodput | node-seconds |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 1.002 | 0.981 | 2,824 | 1.004 | 1,954 |
| 1.25 (default) | 0.995 | 0.979 | 2,920 | 0.977 | 2,056 |
| 2 | 0.991 | 0.975 | 3,046 | 0.962 | 2,144 |
| 4 | 0.972 | 0.964 | 3,307 | 0.902 | 2,302 |

No row drops a session: room on the central relays and the last-resort share absorb one failed edge, which we had not expected at
0.5. Six simultaneous failures in a full `cold-burst` drop 533 sessions at 0.5 and 1 at 8. The model cannot show the late segments
that a small reserve causes through longer redirect chains, so it is no argument for a smaller one.

## The model against real runs

| Scenario | Source | Goodput | Reach | Wait p99 (s) | Fairness | Node-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| flash-sale | model | 0.995 | 0.979 | 28.5 | 0.984 | 2,920 |
| | real, passed | 0.989 | 0.976 | 27.5 | 0.983 | 2,849 |
| wrong-calendar at 1/8 | model | | | 47.4 | 0.88 | 1,723 |
| | real, void | | | 43.9 | 0.90 | 1,726 |
| second-wave at 1/8 | model | | | 64.7 | 0.96 | 2,228 |
| | real, void | | | 89.2 | 0.94 | 2,203 |

The real `flash-sale` ran a few commits before the model's figures, without the last two forecast changes below. Both small runs
shared a 32-core machine at a load average above 100, and were void because the load generator stalled for 3 to 4 s. Both had
missed segments, and `second-wave` had 16 dropped sessions; they need repeating on a quiet machine.

Scaling a scenario down costs some accuracy: `many-edges` gives reach 0.969 and 22,572 node-seconds in 6 s, and 0.969 and 21,302
with `--exact` in 29 s. Dividing the number of central relays as well gave 26,246, since their limits depend on their number.

## Tuning, and wrong guesses (model results)

The model and the planner changed between these experiments, so compare figures only within one item.

- **First guess:** continue a burst for 8 s, keep 1.5 boots per missing instance, drain after 15 s. It reached goodput 1.009 on
  `flash-sale` for 3,152 node-seconds, 97% of the limit. Alone, a 4 s horizon gave 0.997 for 2,876, and 1.25 boots gave 0.995 for
  3,052. Extra boots help because the fastest of many arrive sooner. We took 5 s and 1.2.
- **The forecast fought the calendar.** Near the end of an announced ramp it ordered 19 more instances beside 13 running:
  3,776 node-seconds against a limit of 3,570. Suspending it while an open sale fills as announced, and ordering no margin after
  the opening, gave 3,333 (with the demand margins narrowed from 2% and 5% to 1% and 3% in the same step).
- **Scale-in delay.** On `second-wave`, 15, 20 and 30 s gave goodput 0.755, 0.827 and 0.863; from 20 to 30 s costs `flash-sale` 154
  node-seconds and `announced-sale` 138. This depends entirely on when the second wave comes: any delay loses to a wave just after it.
  We took 20 s, which leaves some slack under both cost limits.
- **A calendar margin of 1.25 looked sufficient and was not.** The model first handed off lowered viewers first; the relay does not.
  With that corrected, `announced-sale` was one instance short and its wait p99 was 3.2 s. At 1.3 it is 0, and 1.35 exceeds the
  cost limit on one of two seeds. The margin mostly pays for the sellers who go live with the sale.
- **A new instance looked like falling demand.** The forecast sums per-relay changes, so that relays that start or stop reporting
  are no trend. It skipped a relay's first report, so load that had already moved there counted as a loss, and a slow ramp
  lost its instances. A unit test found it. Ordered instances now start from 0.
- **A failover looked like a burst,** since the failed relay's last report still counts while its clients appear elsewhere. A threshold
  of 5% of demand hardly helped `seller-surge` (36 launches before, 34 after, for 2 to 3 instances used). Also requiring more than
  1.25 times the largest relay's load, and cancelling after 8 s instead of 4, brought it to 5 (admission changed in the same step).
- **Two steps looked like sustained growth.** A real run showed this, not the model: a warm-up ramp followed by the surge rose in all
  four 10 s windows, and the planner ordered the whole quota of 40 after the ramp had ended, for a need of 16. Eight 5 s windows
  reject it.

## Safety

Termination depends only on irreversible facts (sealed, barred, dead), so it needs no lease or clock. `TestRandomFaults` lets
deposed planners wake with old snapshots and commit everything, loses requests and responses, and checks at every termination
that the instance cannot have clients, and at the end that nothing leaked.

## A sale's own bitrates

The calendar multiplied a sale's audience by the mean rate of the viewers present, or by a third of the mean ladder. For 100,000 viewers of
one 4 Mbit/s rendition it planned 115 Gbit/s. Origins now report each stream's lowest and highest bitrate, and the plan is about 544 Gbit/s with packet headers.

Taking the highest rendition for everyone would order too much for a ladder whose viewers choose a mix. So the present audience supplies only a
ratio: what it requests, over the highest rates of the streams that it watches. Where all streams share one ladder, that gives the old figure.

## Throttled launches

EC2's `RequestLimitExceeded` matched the script's pattern for quotas. Each throttled instance was then barred and terminated, which costs more calls,
and the next successful probe released another burst. Sleeping in the script would hold the 32 call slots against a 60 s timeout. The planner now keeps
the order and repeats it in a window that halves on a throttle. Against a model with a burst of 5 and 2 launches a second, 60 launches take 28 s, which is
the model's minimum. It was not run against AWS.
