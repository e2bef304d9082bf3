# Three checks of CI fail intermittently (open)

**Found by:** runs of `.ci/run` on clean clones. Each of these passed in another of them.

| Check | Commit | How it showed | What is known |
| --- | --- | --- | --- |
| The checker's `restore` | ef4e0950 | An HLS player of a live stream got the end of its show at 52.8 s, between the first restore and the second, and so missed five segments | Not traced. If the show had not ended, this is a wrong answer |

A change of timing also reshuffles the simulator's seeds, of which about 0.7% fail, so it often makes one of CI's 200 fail.

## Found by reading, and not fixed

| Place | Fault |
| --- | --- |
