# The CDN's next source had no capacity

**Symptom:** When the relay that the CDN pulled from froze, the next one answered playlists with 503, in 9 of 40 runs of `TestAudienceOutlastsTheRelayThatTheCDNPullsFrom`.

**Cause:** The guess was gathering, which might leave the other edge without segments. The refusal's body said otherwise. The frozen relay's viewers and the CDN fail over within the same
second. If the viewers came first, they took the whole reserve, and the 2% of a link that is always open to a first copy is less than one copy on a link of 12 Mbit/s.

**Fix:** The hint has the rate of the largest copy. The other relays keep that from resumes that can be redirected, less the 2%, so the hold is 0 on a link of real size.
Letting the copy push viewers out was rejected by reading: an overload's handoffs find no target in a full cluster.

**Tests:** `TestResumesLeaveCapacityForACopyThatTheCDNPullsElsewhere` fails without the hold. With it, 2 of 22 runs on two overloaded cores still got that 503, probably because
the relays' CPU limits had fallen. With the nodes at nice -10, none of 24 did.
