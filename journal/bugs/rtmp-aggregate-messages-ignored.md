# RTMP aggregate messages were discarded

**Found by:** a model testing ingest.

**How it showed:** An encoder that sent them had no picture and no error.

**Cause:** Message type 22 was not handled.

**Fix:** Its tags are read as messages.

**Cost:** None.

**Tests:** `TestAggregateMessageGivesItsFrames`.
