# A new leader reported live streams as ended

**Found by:** a model testing the directory.

**How it showed:** `GET /v1/streams/shop` said `ended`, and the list lacked the stream.

**Cause:** No report was taken for no broadcast.

**Fix:** Both wait for the nodes' first reports. An open show counts as `no_origin` or `interrupted` when nobody reports it.

**Cost:** These reads wait for up to the first 5 s of a term.

**Tests:** `TestNewLeaderDoesNotReportLiveStreamAsEnded`. Seen failing without the fix. Scripts, each passing 3 of 3: `directory/live-stream-reported-ended.py`.
