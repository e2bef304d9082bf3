# After a restore, new HLS sessions got the end of the previous show

**Found by:** the checker's scenario `restore`, in one run of CI. An HLS player of a live stream got its end at 52.8 s, and missed five segments.

**How it showed:** The scenario passed in 4 of 4 further runs, but their histories each had 1,900 to 2,700 HLS sessions that ended with at most one segment. All began in the 15 s after a
stream's first show with a restored directory. The checker judged an HLS end only by the segments that followed the player's last, so it saw almost none of them. The history of the failed run was lost,
so that this bug caused that failure is inferred from its time and its kind.

**Cause:** A ticket has the low 16 bits of its epoch, and a restore raises epochs by over 100,000. `claim.beganBy` compared the bits as a signed distance, by which epoch 101,001 precedes epoch 257.
The relay then gave the session the feed of the show that had just ended.

**Every path to an end:**

| Path | Can a restore trigger it wrongly? |
| --- | --- |
| HLS: a session is given the ended show's feed | **Yes**, as above |
| HLS: a new session precedes the feed's show | **Yes**, at a relay whose status still has the epoch before the jump |
| HLS: a session reaches a relay just before the status of its show, and stays on the earlier feed | **Yes**, and also without a restore |
| Native: a resume precedes the show, or its broadcast has ended | **Yes**, at a relay that lags. A resume without a cursor could also enter the next show |
| Native: an attached viewer's epoch precedes the status's show | No: it compares whole epochs, and a hall names the replaced broadcast |
| A hall's status `ended` | No: it needs an end record or an operator's end, which the checkpoint keeps |
| A hall's status `expired` | Rightly, if a broadcaster has waited for a grant beyond the grace period |
| A relay expires a broadcast that both halls have forgotten | No: a restore does not touch the halls, and its view keeps the shard table |

The last four were checked by reading.

**Fix:** `auth.ResolveEpoch` is the one place that turns the bits into an epoch, for HLS and native tickets. It prefers the epochs that the relay knows, and says whether its guess is certain.
If an uncertain guess, or one above the relay's status, would end a ticket under 15 s old, the answer is 503. A session that reached a relay before its epoch moves to the new feed.

**Rejected:** A whole epoch in the ticket: relays of 0001eadc refuse a longer one during an upgrade. A margin that is a multiple of 65,536: the jump starts from the highest epoch of any stream.

**What remains:** A session from before a restore that fails over after its show's end may continue into the next show, unless it began in one of the last two epochs.
For one jump in eight, the bits lie within 8,192 below the lagging relay's epoch, and a request in the milliseconds before that relay's next status can still be ended.

**Tests:** `TestEachSessionGetsItsOwnShowAfterTheEpochHasJumped`, `TestRelayWhoseStatusLagsDoesNotEndASessionOfALaterEpoch`, `TestResumeAtALaggingRelayIsNotEndedAfterTheEpochHasJumped` and
`TestResumeWithoutACursorDoesNotEnterTheShowAfterAJump` failed without the fix. The checker's new rule `hls_end` finds 1,785 violations in a history from before the fix, and none after it.
