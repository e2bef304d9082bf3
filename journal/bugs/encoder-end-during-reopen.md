# An encoder that stopped during a reopening lost its backlog

**Found by:** a model testing the ingest fixes.

**How it showed:** An encoder outgrew its declaration while the directory was paused, and ended 2 s before it returned. 198 of 360 pictures were stored; release 547cd82 stores 228. Nothing was confirmed to the encoder.

**Cause:** `grantTimeout` (0.5 s) also applied to the later epochs of an input, and a lost connection cancelled a reopening at once. A longer timeout alone lets a closed connection supersede the next one.

**Fix:** The backlog waits for 2 minutes in the background, and opens its epoch with `continues`, which the halls refuse once another epoch has followed the input's own. It then stays on standby for 3 s, so that a connection which waited for the directory too, and has the lower epoch, attaches first and fences it. An ended pipe does the same, and no longer waits without a limit. The stream's next connection at the same relay asks for its grant only after the backlog has its own.

For a next connection at another relay, see [encoder-moves-during-reopen.md](encoder-moves-during-reopen.md).

**Cost:** Such an encoder delays a drain by up to 2 minutes.

**Tests:** `TestInputThatEndsDuringAReopeningIsStoredInAContinuation`, `TestInputThatIsLostDuringAReopeningIsStoredAndNotEnded`, `TestFencedContinuationSendsNothing`, `TestInputThatHasEndedWaitsNoLongerThanTheAckTimeout`; `TestRemainderOpensBeforeTheNextConnection`; `ingest/encoder-end-during-reopen.py`, `ingest/encoder-restart-during-reopen.py`.

**Later:** [Ranges of epochs](../epoch-ranges.md) removed the cause, and with it any workaround above.
