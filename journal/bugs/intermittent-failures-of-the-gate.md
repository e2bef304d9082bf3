# Three checks of CI fail intermittently (open)

**Found by:** runs of `.ci/run` on clean clones. Each of these passed in another of them.

| Check | Commit | How it showed | What is known |
| --- | --- | --- | --- |
| The checker's `cuts` | b745df62 | Five viewers missed segment 13:4, the last of its epoch, 8 s after a cut of the site had ended | It was acknowledged at 64.06 s, and a viewer at another edge got it. The traced viewer, at edge-3, got its first part at 63.26 s, just before the next epoch was admitted at 63.33 s. It then got nothing until a gap with reason `restart` at 65.06 s. That edge logged nothing about the stream. It had passed 11 runs in a row, and two of CI |
| The checker's `restore` | ef4e0950 | An HLS player of a live stream got the end of its show at 52.8 s, between the first restore and the second, and so missed five segments | Not traced. If the show had not ended, this is a wrong answer |

A change of timing also reshuffles the simulator's seeds, of which about 0.7% fail, so it often makes one of CI's 200 fail.

## Found by reading, and not fixed

| Place | Fault |
| --- | --- |
| `test/audit`, `checkSession` | It excuses the move of a viewer at the lowest rendition at any rise, also one that leaves that rendition's bitrate as it was |
| `internal/relay/hls`, the tests of a distant reload | They no longer pin the bound between 503 and 400 through the server |
| `isFillingWithinTick` | Any small growth in the previous ticks turns it off |
