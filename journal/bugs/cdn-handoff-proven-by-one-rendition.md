# One rendition's pull ended a drain's handoff for all

**Found by:** a model reading the drain.

**How it showed:** In a unit test a draining source that could not probe the CDN refused every rendition once another source had listed one.

**Cause:** The proof, a pull of a segment that this relay had not listed, was recorded for the stream. A nearly full source may serve only some renditions.

**Fix:** Every rendition that was pulled in the 3 s before the refusals, or since, needs its own proof. The handoff is repeated once those without one have not been pulled for 6 s.

**Cost:** Such a drain can take longer.

**Tests:** `TestLaterPullOfOneRenditionIsNoProofForAnother`.
