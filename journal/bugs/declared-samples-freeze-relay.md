# One payload froze a relay for the viewers of other streams

**Found by:** a model testing access and bad input. Reading found four more of the kind.

**How it showed:** Boxes of 52 bytes that each declared 65,536 samples made one request take 16 s under a worker's lock.

**Cause:** Samples were bounded for each box, and not by the input.

**Fix:** An MP4 declares at most one sample for each byte, and a segment 8,192. Samples without an `mdat` are refused, and a failure is cached. The first bound alone was too weak, since samples of one byte still cost hundreds of times their size. Also removed: quadratic work in the runs of a fragment and in NAL units that span messages, a scan of `mvex` for each track, and a coded size that cropping hid.

**Cost:** A rendition of a segment with over 8,192 samples gives no filler or replay file. Speed was not measured.

**Tests:** `TestDeclaredSamplesAreBoundedByThePayload`, `TestUnitsThatSpanMessagesAreJoinedInLinearTime`, `TestCroppingHidesNoOversizedPicture`; `access/fragment-parsing-freezes-relay.py`, 3 of 3. Ten fuzz targets of RTMP, MP4, H.264 and the ingest records fail above 32 MiB and 64 bytes, or 1 s and 5 µs of thread time, for each byte. Each ran for five minutes without a failure, with 170,000 to 2,400,000 inputs.
