# Three checks of CI fail intermittently (open)

**Found by:** runs of `.ci/run` on clean clones. Each of these passed in another of them.

| Check | Commit | How it showed | What is known |
| --- | --- | --- | --- |

A change of timing also reshuffles the simulator's seeds, of which about 0.7% fail, so it often makes one of CI's 200 fail.

## Found by reading, and not fixed

| Place | Fault |
| --- | --- |
