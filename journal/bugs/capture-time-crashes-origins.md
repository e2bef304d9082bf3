# One chunk's capture time crashed both origins

**Found by:** a model testing access control.

**How it showed:** A broadcaster stated `capture_time` in .NET ticks. The segment was acked, and each replay listing of the stream then ended both origins with `panic: Time.MarshalJSON: year outside of range`.

**Cause:** The decoder accepted 2^60 microseconds, and `wire.AppendJSONFrame` panics on a time after the year 9999.

**Fix:** `Chunk.Validate`, which the client, the gateway and the origin all call, refuses 2^53 microseconds and more. A bound at the year 9999 would still have overflowed `UnixNano` and JavaScript's integers.
The listing leaves out the start time of such a stored record, so relays never get it either.
The other values of `AppendJSONFrame` hold only strings, integers and booleans. The other `panic` calls take constants or the node's own keys. The only float that a client's media puts into a heartbeat, the frame rate, has a positive divisor.

**Cost:** Capture times after the year 2255 get `bad_request`. One comparison for each chunk; not measured.

**Tests:** `TestCaptureTimeIsBounded` and `TestListingToleratesStoredCaptureTimeBeyondTheLimit` failed without the fix. `test/faults/access/capture-time-crashes-origins.py`. With the fix, each script passed 3 of 3 runs.
