# A resume took the failover reserve for a higher rendition

**Found by:** a model testing the core, twice.

**How it showed:** In a full cluster, viewers without `lower=1` were queued when they changed to a higher rendition, and after one edge failed if the broadcaster had added a rendition.

**Cause:** Such a resume was priced at the requested rendition, whatever the viewer had been receiving.

**Fix:** Every resume is admitted at `current`, and the rest is an upgrade. Without `lower=1` it is immediate if it fits. A request with neither `current` nor `lower=1` keeps its requested rendition, since the relay cannot know what would lower it. Go clients of earlier releases omit `current=0`, and so keep the bug at the lowest rendition.

**Cost:** The Go client and redirects state `current=0` with a ticket: 10 bytes. Speed not measured.

**Tests:** `TestResumeGetsAHigherRenditionOnlyOutsideTheReserve`. `test/faults/history/failover-upgrades-after-added-rendition.py` and `rendition-change-takes-reserve.py` failed before the fix, and passed 3 of 3 runs with it. Each unit test fails with the fix disabled.
