# A dashboard test clicked where a button no longer was

**Found by:** CI, once.

**How it showed:** `TestAnnounceAndRemoveSale` timed out after 45 s, with `#sale-zone` empty.

**Cause:** `clickElement` measured an element, and then clicked at that point in another call. The page shows "Healthy" with its
first status, and fills the tables of nodes and streams with later answers. If those arrive between the two calls, the button
"Announce a sale" moves, and the dialog never opens. Every click of these tests had that race.

**Fix:** `clickElement` keeps a click that misses its element from the page, and measures again. It is still a real mouse
event, so an element that is covered or hidden fails the test.

**Cost:** none.

**Tests:** 40 plain runs did not show it. With those answers delayed by 0.7 s, and 1.2 s between the two calls, the test failed
as in CI. With the fix and the same delays it logged one missed click, and passed.
