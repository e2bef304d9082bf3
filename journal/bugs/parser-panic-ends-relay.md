# A parser's panic would end the relay

**Found by:** a model reading the code.

**How it showed:** No input that causes one is known.

**Cause:** Only `http.Handler`s ran under `recover`.

**Fix:** A panic is logged with its stack, and ends only its RTMP connection, encoder, HTTP connection, derived HLS resource or replay. One in a transcoder's goroutine replaces its ffmpeg process. The simulator and the fuzz targets of the delivery engine still fail on one. A worker's timers and fan-out stay unguarded: they parse nothing of a client, and belong to no one connection.

**Cost:** Not measured.

**Tests:** `TestPanicEndsOnlyItsConnection` in `rtmp` and `delivery`, `TestPanicOfAParserFailsOnlyItsBroadcast`, `TestPanicOfTheSenderFailsOnlyItsBroadcast`, `TestPanicFailsOnlyItsProcess`. The guards of HLS and replay have no test, for lack of such an input.
