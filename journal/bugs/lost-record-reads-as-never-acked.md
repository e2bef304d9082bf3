# A record that repair could not copy became "never acknowledged"

**Found by:** a model testing storage.

**How it showed:** With one corrupt byte in hall a and an empty disk in hall b, hall b answered `not_yet`, and a download ended normally without the segment.

**Cause:** The inventory left out damaged records, and repair dropped the peer's `unknown`.

**Fix:** The inventory lists damaged records. For one that the peer cannot deliver, repair writes a placeholder frame, which reads as damaged and is itself copied by later refills. A set in memory would have been forgotten at a restart.
Both halls report `records_lost`. They stay ready, since waiting would repair nothing and would block every rolling restart.
The scan at a start dropped a corrupt frame like a torn one. It keeps it as damaged if padding and a later commit prove that it was durable.
[A corrupt header](corrupt-header-reads-as-never-acked.md) and [a resend](resend-fills-lost-index.md) were fixed later.

**Cost:** A new kind of frame, which 547cd82 skips or takes for damaged. Peers never receive it.

**Tests:** `TestRecordThatNeitherHallCanReadStaysUnknown` and `TestScanLosesOnlyTheRecordWithAFlippedBit` failed without the fix. `test/faults/storage/unrepaired-damage-reads-as-never-acked.py`. With the fix, each script passed 3 of 3 runs.
