# Over HTTP/1.0 a cut download ended normally

**Found by** a model testing HLS and replay.

**How it showed.** Behind a default nginx, `vokalo replay` exited with 0 and saved 662,000 of 3,229,000 bytes when the relay stopped.

**Cause.** An HTTP/1.0 body without a length ends with its connection, and the kernel closes that normally at an exit.

**Fix.** The socket has `SO_LINGER` 0 from the head until the last byte is written, so SIGKILL resets it too. Refusing HTTP/1.0 would have refused nginx's default, and a length needs a whole read first.

**Cost.** Two system calls for each such response.

**Tests.** `TestHTTP10BodyEndsNormallyOnlyIfComplete` failed on the earlier code and passes. `hls/replay-truncated-behind-proxy.py`.
