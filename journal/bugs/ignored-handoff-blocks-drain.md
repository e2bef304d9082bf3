# An HLS player that had once returned to its holder blocked every later drain

**Found by:** `vokalo simulate-seeds --seed 59`.

**How it showed:** `drain_incomplete`: central-3 drained from 82.9 s, and kept one HLS player with redundant variants until the end.

**Cause:** central-3 lost its upstream at about 25 s and answered the player with 503. The other variants were failing too, so the player came back
more than 3 s later. The relay took it for one that cannot fail over, and set `isStaying`, which nothing cleared. The drain a minute later never sent it 410.

**Wrong guess:** A recent change to ended shows, lowering or handoff targets. The flag dates from 7c739e0e; the seed only began to reach it.

**Fix:** The session records when the ignored handoff was sent. That expires once the relay is neither draining nor without its upstream, or when a drain begins.

**Cost:** A player that really cannot fail over gets errors for about 3 s in each loss or drain, instead of only in the first.

**Tests:** Three of the four cases of `TestPlayerThatIgnoredAHandoffIsSentAwayForTheNextCause` failed without the fix. The fourth checks that the player is still served during the same loss.
