# What counts as evidence against a timestamp

## Problem

The packager kept audio and video in sync by their skew: a picture's decode time minus that of the audio frame just before it. Any lasting
change of over 70 ms was corrected, and smaller ones became the new baseline. Both halves were wrong.

| Input | Timestamps | Result before |
| --- | --- | --- |
| A phone switches to a camera whose stabilization delays each picture by 700 ms | Correct | 700 ms out of sync, for good |
| Audio that is timed by its sample count loses 43 ms now and then | Wrong | Never corrected, so the gaps add up |

## Options

| Option | Outcome |
| --- | --- |
| Never correct | Gives up the clock jumps of 70 ms to 1.1 s and the pauses of counted audio, which the property test covers. Not built |
| Correct only if a step in the timestamps matches the change | Right for jumps and for cameras. Counted audio has no steps |
| Add each window's change to whichever track's arrival lag moved more | Not built: noise would be attributed at random, and so walk without bound |
| A matching step, or audio that has fallen behind the relay's clock; small changes are summed with their sign | Chosen. A signed sum telescopes, so noise stays within its own amplitude |

The first version told the tracks apart by the pictures' lag. A window in which the delay falls has the old minimum of skew and the new minimum of lag, so the next
window looked like a loss of audio: 1.28 s of error after 126 s of an alternating delay. Taking the higher of two windows left 0.77 s. Audio's lag does not move with
video's delay, and gave none.

## Cost

A video clock that pauses while pictures are dropped gives the same bytes at the same times as a camera with a longer delay. One of the two must be wrong. Phones stamp
pictures at capture, so the timestamps win, up to the 2 s after which a track counts as stalled. The property test now makes such pauses longer than that, and
`TestChangeOfCameraKeepsTimestamps` has the shorter ones, with a tolerance of 2 ms. `TestShortPauseOfTheVideoClockIsNotCorrected` is the known issue.
