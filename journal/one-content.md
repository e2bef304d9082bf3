# One content for each sequence

An origin showed a segment before its store compared the digest. The live cache drops repeats for 4 s only, so other bytes
under an older or restored index reached viewers once before the broadcaster was refused.

| Option | Verdict |
| --- | --- |
| Show after the store has answered | Rejected: live video would wait up to 60 ms for a commit, and for ever on a stalled disk |
| Look up every segment in the index | Rejected: a lookup per segment, and it misses what is being written or did not fit on the disk |
| 16 recent digests per stream, and an index lookup only at or below the last segment stored before the open | Chosen |

The usual path adds one comparison under a mutex that it already took, and 256 bytes per stream. A segment that is too old for
the 16 digests is stored but not shown. `TestDifferentBytesAreNeverShown` failed in all four cases before the change.

Two halls that get different bytes at the same instant both show them. Preventing that needs agreement before delivery, which
would stop video whenever a hall is down.
