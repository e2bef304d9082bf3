# A still picture raised the declared bitrate, or disconnected a compliant encoder

**Found by:** a model testing the media fixes. No release has it.

**How it showed:** An RTMP encoder within its bitrate sent no picture for 2.7 s, and then a detailed scene. The broadcast was reopened at over 4 times its declaration, which took it off air in a full cluster. At a token's limit, the encoder was disconnected.

**Cause:** An attempt to fix [rtmp-still-picture.md](rtmp-still-picture.md) sent the interrupted group of pictures again. Those bytes were charged to the burst of 2 s, which the encoder may use whole after a still picture.

**Fix:** That attempt was undone, since a smaller share of the burst would only make the failure rarer. The repeated pictures now get [a burst of their own](rtmp-still-picture.md), in another epoch with the same declaration.

**Cost:** See there.

**Tests:** `TestRepeatedPicturesNeitherRaiseTheDeclarationNorAreLost`, `outages/still-picture-raises-bitrate.py`, `ingest/still-picture-ends-capped-broadcast.py`.
