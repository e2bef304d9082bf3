# Newcomers at the CDN made admitted viewers miss segments

**Found by:** a model testing long outages.

**How it showed:** In a full cluster, one CDN viewer for each of 12 other streams gave 9 of 20 admitted viewers gaps.

**Cause:** First copies were reserved without admission, up to half of a link.

**Fix:** They may take the whole reserve, and beyond it only the 2% by which a relay writes faster than it admits. With only that, 5 of 20 viewers still had gaps: a refused rendition was pulled from upstream at each attempt. It is reserved first.

**Cost:** A full source refuses further streams with 503 and a retry hint. Their viewers have been given the CDN's URL by then, since no relay knows the CDN's sources.

**Tests:** `TestFirstCopyTakesNothingFromAdmittedViewers` failed without the fix. `test/faults/outages/cdn-pulls-displace-viewers.py`.
