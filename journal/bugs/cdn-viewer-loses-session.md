# A viewer at the CDN lost its session after 10 minutes

**Found by** a model testing the browser player.

**How it showed.** With an expired token, 12 s offline ended the session, and a viewer without a fault never returned to empty relays.

**Cause.** Its only credential was a queue ticket, which only an attempt to return renewed. After 8 s without the CDN it discarded the CDN's URL too.

**Fix.** It tries a relay at least every 4 to 8 minutes, and goes back to the CDN if the relays refuse its credentials. One relay's 401 no longer ends a resume that other relays have not seen, which was a lead of the same tester.

**Cost.** One request to a relay for each native viewer at the CDN, every 6 minutes on average.

**Tests.** `web/test/viewer.test.mjs`: "a viewer at the CDN renews…", "after an outage…" and "a resume that one relay refuses…" failed on the earlier code and pass. `player/cdn-viewer-loses-session.mjs`.
