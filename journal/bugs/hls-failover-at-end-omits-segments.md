# An HLS failover just after a show's end got an empty final playlist

**Found by:** a model checking clients' histories under faults.

**How it showed:** The holder froze 3 s before the end. The redundant variant listed only `EXT-X-ENDLIST`, although 4 acked segments followed the player's last.

**Cause:** A relay publishes an end only once both halls have answered, so the cached segments overtook it, and a feed without a status dropped them. Over 4 s after the end, no source sent any.

**Fix:** A feed keeps such segments until its first status. An ended broadcast's last segments are sent to relays and HLS feeds for 15 s.

For a later failover, see `hls-failover-after-next-show-omits-segments.md`.

**Cost:** A deleted recording's last 5 s can be fetched by its running HLS sessions for up to 15 s longer.

**Tests:** `TestFailoverAfterTheEndListsTheLastSegments` and `test/faults/history/hls-failover-at-end-omits-segments.py` failed without the fix. The script also passes with `PLAYER_TIMEOUT=9`.
