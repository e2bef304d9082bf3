# Checks that changed after 0001eadc

**Problem.** A redesign changes and deletes tests, and their author is a poor judge of whether they are as strict as before. A second model, which wrote none of the
changes, compared them with 0001eadc. It read them and ran no test, except where a row says so.

## Looser than before

| Check | What it no longer catches | Verdict |
| --- | --- | --- |
| `TestTracksAreInSyncAfterAnyFaultOfAClock` | A pause of only the video clock, under 2.2 s | The product has [lost that behaviour](skew-evidence.md). It is a known issue with an expected failure, which covers 0.7 s. Nothing tests 2.0 to 2.2 s |
| The seeds' [expected failures](gate.md#seeds) | Up to 20 misses in each of 4 seeds of 200 | At first only a viewer's first miss was dated, and its relay was ignored, so misses of other causes passed. 21241c80 checks both. A viewer that was shed from the slow relay and misses at its next one still passes, as does a native one under the signature for HLS |
| The seeds' signature of an encoder's rejoin | An HLS player's miss of an epoch's first segment during a drain | A known issue. At first it excused native viewers too |
| `.ci/run` | New fuzz inputs | Deliberate. `make test` replays the corpora |
| `test/faults/run.py` | Nothing, but two cases share their cores | Its markers read only a case's own script, and missed four cases that start a browser through `player_harness.py`. Fixed in 21241c80 |
| `TestUpgrade` | A roll from 5e76e0c or 547cd82 under load | Those rolls are no longer promised. The roll from 0001eadc has every check, and fault cases still start both older releases |
| `TestCDNRefusesWhatWouldBypassItsCache` | A query in a CDN's pull | Deliberate: a relay now ignores it, and the CDN must leave it out of its cache key |
| The judge on several hosts | Misses and drops during a stall of the client's own worker | Counted, and bounded by `excused_share`. On one host a stall still voids the run |
| `reserve_is_refilled_first` | Its threshold rises by what displaced viewers lack | It applies in more states, and is the same without displaced viewers |
| `failover_raises_no_cost` | A resume at the rendition of a segment that the viewer holds in part | The protocol requires that |

## As strict

| Check | Reason |
| --- | --- |
| `TestFailureNamesTheFaultAndItsEffectFirst` | Stricter: it now refuses a fault that began just after the miss was due |
| Parallel steps of `.ci/run` | Run with stand-in commands. A nonzero exit, a failure on either side of `&&`, a killed command and a killed subshell were each listed |
| Recovery after a pause or a saturation | A shared fault keeps the earlier bounds. One relay's fault has the 10 s of its penalty |
| Repeated faults | Only the first firing has an allowance |

## Removed tests

33 test names are gone. Each has a replacement, or tested a mechanism that is gone.

| Tests of | Now |
| --- | --- |
| Remainders, continuations, conversion and `Reconnect` | Gone with [epoch ranges](epoch-ranges.md). `TestInputThatEndsDuringAReopeningIsStoredWhole`, `TestQueuedEpochsAreStoredAfterATakeover` and `TestSuccessorFencesTheWholeRangeButNotItsBackfill` have their promises |
| Cues across an encoder's epochs | One publisher sends all epochs. `ingest/cue-lost-at-new-epoch.py` remains |
| Full and exhausted parents | The tests of [reservations](parent-reservations.md) |
| The wait for a backfill | Gone with the [end record](end-record.md). `TestHallReportsABackfillThatConnectsAfterARestart` and `directory/ended-precedes-backfill.py` check the new events |
| First numbers and leading gaps | The tests of `internal/timeline`, and `TestLeadingGapsHaveEveryDiscontinuityAndShiftNoTimestamp` |
| Gathering, and a relay's pause | Renamed |

Eleven more names and eight fault cases went later.

| Tests | Now |
| --- | --- |
| Seven of the second checker's rules | `corruption*_test.go` of the [one checker](one-checker.md) corrupts a history for each check |
| `TestExpiredTokenDoesNotReopenAShowWhileItsHallsAreDown` | An expected failure whose bug is fixed. `TestEndFencesTheGrantOfAnExpiredToken` has its promise |
| `TestUpgradeTimeAdvancesByAStepThatFits` | Gone with the step. `TestUpgradeTimeAdvancesByTheShareThatFits` has six cases for two |
| Filler after a long segment; pruned deletions after a rollback | Renamed |
| Eight cases of clusters mixed with 547cd82 | Gone with that mechanism |

## Mutations

The `inventory` mutation's source string occurred twice, at 0001eadc too, so that subtest could not build its mutant. It is repaired. Each of the 22 edits now matches
once and compiles.

When they were run, the seeds detected 17 of 19 mutations. `budget` and `priority` had each gained a second defence, so undoing one changed nothing. They now undo both, and are detected.

A second model also read the later change to `backfill-under-faults.py`. It only requires a larger backlog before the restore, and allows six cuts to get one; no check changed.

## A connection to a killed process is no client of its successor

In seed 147 a draining edge lost power, restarted 4.4 s later, sealed empty and was removed. A viewer in the background was still reading its buffer from the first process, and noticed the loss 0.13 s after the removal.
The judge counted `drain_incomplete`, although no relay can know of that connection. It now skips an interval only if it ended with a lost connection, every connection in it began before the kill, and the node had restarted.
HLS dependencies always count. `TestRemovalAfterARestartCountsOnlyTheNewProcess` has the case and two controls.
