# A revoked token was accepted over RTMP, and blocked a drain

**Found by:** a model testing access and bad input.

**How it showed:** It got `NetStream.Publish.Start`, and pings kept the relay from sealing.

**Cause:** Only a grant checked the revocation, and only a sample checked the timeout.

**Fix:** The relay asks the directory about each encoder's token. An encoder ends after 30 s without a frame, and a stream has at most 32 at a relay.

**Cost:** One directory request for each encoder, which waits up to 1.5 s while the directory is down. The token check's reply has the new field `revoked`.

**Tests:** `TestEncoderWithoutFramesTimesOut`, and `AuthorizeEncoder` in `directory_test.go`; `access/revoked-token-blocks-drain.py`, 3 of 3. The limit of 32 has no test.
