# A gate that a redesign can live with

**Problem.** `.ci/run` took 2,184 s on 32 cores, and twice refused a commit for a fault of a test. Two of its steps could fail by chance: random fuzzing,
and 200 fixed seeds, of which about 1 in 300 shows a known issue. Any change of timing draws those again, so an innocent change failed with a chance of about 45%.

## Seeds

| Option | Result |
| --- | --- |
| Change the range after a failure | Hides regressions, and is a rerun until it passes |
| List the failing seeds | The list is stale after every change of timing |
| Allow any few misses | Would hide a new cause |
| **Match each miss to the fault that sets off a known issue** | Chosen. At most 20 misses, no other violation, invariant or limit, and one seed in 50 |

Seeds 260, 420 and 612 of 0001eadc gave the first two signatures. Their misses were due 8 to 11 s after the end of the fault's allowance, or within it, and all in the long tail.

## Fault cases

338 cases took 13,709 s of wall time and 3,031 s of CPU, so a case uses 0.22 of a core while it holds two. None used more than 0.81, browsers not counted.
That run was at the lowest priority on a machine with a load average of 90, and one case failed to start.

| Cases on each pair of cores | Least time on 32 cores | |
| --- | --- | --- |
| 1 | 857 s | Before |
| **2, and 1 for those with a browser or that measure their cores** | About 490 s | Chosen |
| 3 | About 360 s | Not tried: relays that use a third of shared cores begin to limit admission, which would change what the cases test |

## A wrong guess

`SCHED_IDLE` looked like a way to run the linters and seeds for free beside the fault cases. The kernel treats a core that runs only such tasks as idle when it places
others, so they piled up: a load average of 91 with 47% of the cores idle, and a seed took 60 s in place of 10.

## Results

| Commit | Machine | Time | Failed |
| --- | --- | --- | --- |
| 4a7cf590 | 32 idle cores, with the installation | 1,513 s | Two tests that expected three holders in one region |
| 5de84559 | 32 cores beside other work | About 1,410 s | Seed 192; a regression in raising an HLS rendition; a backfill case's setup; a setting that old releases refuse |

The fault cases took 506 and 514 s. The video tests were then the longest step, at 531 s, so the dashboard's and the CDN's moved beside the audit.

The signatures matched no seed in these runs. Seeds 59, 148 and 192 failed with other violations, and each was a real bug, now fixed. Seeds 70, 116, 175 and 196 each failed on one commit
and pass since, without a trace to their cause. At about one failure in 100 seeds, more such bugs remain. A long series is the next check.

## Tests that need a full cluster

`TestNativePlayerShowsTheQueue` failed once in CI: its browser was admitted. Three copies on two cores repeated that in 2 of 12 runs. The test took one report for proof of a full cluster, but
capacity returns when a seller leaves its edge, when the site link's estimate rises, and when the CPU that the starting browser took comes back.

| Change | Result |
| --- | --- |
| Wait until no relay has had free capacity for 5 s | Timed out in 3 of 46 runs of a CDN test: a parent's reservation came and went, and its hold kept the rest from the queue |
| Wait until a queue has stood for 5 s, in which viewers and limits have not grown | Kept. The CDN's tests then allow three joins that a relay admits, where they allowed none |
| Test clusters run at nice -10, above browsers and encoders | Kept. With the first wait, 24 of 24 runs of the queue's test passed, three at a time on two cores |

The fault cases' nodes keep the default priority, since several cases starve them on purpose.

## One launcher for the fault cases

Seven Python harnesses and four cases started clusters in their own ways. `test/faults/launcher.py` replaced them, for 880 fewer lines in those files and 300 new ones. The areas keep their
clients, node names and request timeouts, so no case's timing changed. The first run found that the cloud relays' keys were no longer issued. One case asked for debug logs by a variable
that the launcher did not read, and would have passed without checking anything; a search for removed variables found it. The JavaScript cases still have their own launcher.

## A scheduler for the steps

The steps ran in phases, each as long as its slowest step, and took 1,552 s. The [checker's scenarios](one-checker.md) add about 8,800 core-seconds, mostly of waiting.

| Option | Verdict |
| --- | --- |
| Add a phase | About 490 s more |
| Let timed tests share cores | Their deadlines would measure each other |
| **A table of steps, each on cores of its own, widest first** | Chosen: `.ci/steps.py`. The fault cases are short, so they fill the cores that the others leave. The seeds run during the installation |

With all 18 scenarios f3c0b439 took 1,517 s on 32 idle cores, and `overlap` failed by a bug. That one, `everything` and `churn` have since left the gate, until they have passed several runs in a row.
So has `queue`, whose third run admitted the viewers of a small stream out of order. After their fixes `churn` and `overlap` passed one run each.

`make test-short` took 75 s on 8 cores, with a warm build cache.

## The long cases

66 ran once on the new launcher, at idle priority on a busy machine. 57 passed, and 6 were expected failures. Three gave no verdict, since they were starved:
both variants of `batch-job-queues-newcomers`, and `player/cdn-viewer-loses-session.mjs`.
