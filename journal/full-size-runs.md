# The main job at full size, with health scores and the site's budget

## Question

Health scores, failure domains, second feeds, regional copies and the site's budget have run only on one machine, with at most 150 edges.
So have the rule that excuses a stalled load worker, and the tables of time. One machine cannot hold 600 edges, nor show what
a tenth of the machines being slow does to them. `where-the-time-goes.md` has the last run, which missed 3.29 million segments.

1. Does `full-scale.yaml` pass on hosts that were not selected for being quiet? If not, what causes each miss?
2. Do the new mechanisms cost goodput, or time to capacity, that one machine did not show?

The layout is the last run's, with ten hosts for the sellers in place of six: 131 hosts of 8 cores.
A rehearsal on 7 hosts checks the scripts and the laboratory first.

## Question of the second run

Do the fixes of the first run's causes hold at full size, on a new seed? Does the queue end within 55 s of the opening, and do 98% have their rendition within 85 s?
The rehearsal is `flash-sale` on 8 hosts. It checks launches over several provider hosts, and has the tightest limit on node-seconds.
