# A cut of the site ended a show that continued

**Found by:** a model testing outages.

**How it showed:** 33 s into a cut the webhook reported `stream.ended` with `timeout`, and after the cut `stream.started` for the same show.

**Cause:** The window ran whenever an origin reported, although the broadcaster was waiting at an edge that neither origins nor directory could hear.

**Fix:** The window does not run while the gateway that last had the broadcaster is silent without having closed its connection, for at most 90 s. A gateway that fell silent over 10 s before the input was lost does not count, since the broadcaster had left it. Only a close before the gateway is overdue counts as an exit, since either end later closes a silent connection.

**Cost:** If a gateway freezes or loses power and its seller never returns, `stream.ended` comes after about 2 minutes instead of 33 s.

**Tests:** `TestShowOutlastsACutOfItsGateway`, seen failing without the fix; `directory/site-cut-ends-show.py`, 3 of 3.
