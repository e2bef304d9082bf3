# A relay that started after `retire-certificates` refused running HLS sessions

**Found by:** a model testing the operator's tools.

**How it showed:** 401 at each restarted relay.

**Cause:** The replaced ticket key survived only in the memory of running relays.

**Fix:** The directory records the time of the retirement, and hands out the replaced key for 24 hours unless a node is revoked or the stream keys are retired. The first attempt sent the secret itself, and `TestUpgrade` found it in the relays' caches: it also derives stream keys. Relays get only HMAC's two hash states. A retirement under 547cd82 has no time, so its key is not handed out.

**Cost:** New optional fields.

**Tests:** `TestRelayThatStartsLaterAcceptsRoutinelyReplacedTicketKey`, seen failing before the time reached the keys. Scripts, each passing 3 of 3: `operator/hls-ticket-lost-after-upgrade.py`.
