# The gathering of distant viewers oscillated

**Found by:** a model reading the code.

**How it showed:** 900 viewers of 60 streams at 16 edges need about 300 Mbit/s of copies when they are gathered, and 650 to 950 when they are not. The site's link filled every 20 to 70 s.

**Cause:** Each hint of a shortage added 5 s of gathering. Gathering ends a shortage within about 7 s, so it lapsed half a minute later, and the copies tripled faster than the undeclared link's budget reacts.

**Fix:** Each hint doubles the duration, from 5 s to 5 minutes. It starts at 5 s again once gathering has been off for a minute. One or two hints cost distant viewers as little as before.

The deterministic simulator gives admission no round trip, so it gathers every viewer, and no seed or plan runs this code. These runs of 130 s were built with a constant round trip of 25 ms. One run each:

| Site link, Mbit/s; median session | Before: shortages; missed; dropped | After |
| --- | --- | --- |
| 1,000; 3 s | 5; 0; 0 | 1; 0; 0 |
| 700; 3 s | 5; 10; 0 | 1; 10; 0 |
| 700; 12 s | 3; 651; 96 | 1; 519; 72 |

**What remains:** The first shortage, and one after each 5 minutes of gathering. Its misses are those of copies that outgrow an undeclared link, which is a known issue. A viewer that is always gathered had none in these runs.

**Tests:** `TestGatheringDoesNotOscillateWhenItEndsTheShortage` had 14 to 46 shortages in 10 minutes without the fix, and allows 8.
