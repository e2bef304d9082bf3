# The playlist checker panicked on a late media sequence tag

**Found by:** `FuzzAdd`, in a CI run of f8bfb62. An earlier run of the same commit had passed.

**How it showed:** "index out of range" in `checkReload`. Only tests use this checker.

**Cause:** An `EXT-X-MEDIA-SEQUENCE` after a segment was reported, but still renumbered the rest, and `checkReload` indexes entries by number.
A number that overflowed was not reported as such.

**Fix:** Both are reported, and the numbers stay consecutive.

The search showed why the fuzz targets had found so little. `go test` minimizes each new input for up to 60 s, and counts that against the run:
in 60 s this target found 3 new inputs. With the minimization limited it found 581 in 40 s. `.ci/fuzz` now limits it.

**Cost:** None.

**Tests:** The third seed of `FuzzAdd`, and `TestCheckerFindsEachViolation`.
