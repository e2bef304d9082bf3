# The debug log printed a publish token

**Found by:** a model testing access and bad input.

**How it showed:** With the stream key `TOKEN?token=TOKEN`.

**Cause:** The RTMP server logged the handler's error, which quotes the name.

**Fix:** It sends that error only to the encoder. The handler logs a redacted one.

**Cost:** None.

**Tests:** `TestServeSendsTheHandlersErrorAndLogsNoStreamKey`; `access/token-in-debug-log.py`, 3 of 3.
