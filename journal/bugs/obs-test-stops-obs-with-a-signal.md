# TestOBS failed now and then, by faults of OBS itself

**Found by:** CI, where it failed once after 67 s. Its message was outside the part of the output that CI shows.

**How it showed:** on overloaded cores, 6 of 12 runs failed. Three timed out "waiting until a hall has the end of obs", after
69 to 79 s, and three reported a drift of -2.000001 ms. Once those were fixed, 4 of 18 failed in `checkMarks`.

**Causes:** all are in the test.

- OBS 29 runs the user interface's shutdown inside its handler of SIGINT (obs-studio pull request 8506 changes that). Its log
  then ended before it had stopped its outputs, and the relay saw an unexpected EOF. That is a lost encoder and no end of a show.
- `--startstreaming` races with `--startrecording`. The output that loses waits for the shared encoder's next keyframe, at 8.3 s.
  The roundings of the two containers then add up to exactly the tolerance of 2 ms, and `decodeFrames` truncated a float by 1 ns.
- `checkMarks` compared the stored times with the source's. When OBS is short of CPU it delays picture or audio by up to 0.5 s.

**Fix:** a script inside OBS, `test/video/obs.lua`, starts the stream once the recording has frames, plays the source once,
and stops both outputs as the buttons do. `decodeFrames` rounds. `checkMarks` compares with OBS's recording of the same frames,
and its tolerance went from 200 to 150 ms. The largest difference in 16 runs was 67 ms. A second that the recording lacks too is not compared:
OBS skipped one in a later run of the whole suite on overloaded cores.

`make test-video` now repeats the messages of failed tests at its end (`.ci/repeat-failures`).

**Cost:** the test takes 8 s longer, beside other tests.

**Tests:** `TestOBS` passed 16 of 16 runs, eight at a time on eight cores of an overloaded machine.

**Review:** a model that had not written the change read it, with the changes to `clickElement` and `TestHLSRefusesWithoutAToken`. The stored frames
are still compared with the recording's by hash and time. The marks no longer judge OBS's own pace, and judge the product's with a smaller tolerance.
A missed click is repeated only if the page never saw it, and every expected status is unchanged.
