# The directory sent a new epoch cues that had been replaced

**Found by:** a model testing the player; the two variants by one that read the ingest code.

**How it showed:** After a reconnect, a newcomer's card showed $1.20 although the current cue said $12.00.

**Cause:** Every cue of the last 10 s was offered to a connection that had confirmed none. The directory also did not learn that `PostCue` had replaced its cue. And a new leader with a slower clock issued IDs that gateways took for old.

**Fix:** A later epoch is offered only the current cue, marked as a repeat, which does not replace a publisher's own. The gateway reports a cue that the video has replaced, and the leader forgets it. An unsent cue is renumbered if its ID does not follow the gateway's.

**Cost:** Optional JSON keys: `repeat` in the cue record, and `replaced_cue` in heartbeats.

**Tests:** `TestNewEpochGetsOnlyTheCurrentCue`, `TestCueThatThePublisherReplacedIsNotOfferedAgain`, `TestGatewayReportsACueThatItsBroadcasterHasReplaced`, `TestCueOfAnEarlierConnectionDoesNotReplaceAPostedOne`, `TestCueFollowsOneOfALeaderWithAFasterClock`; `player/replaced-cue-returns.mjs`.
