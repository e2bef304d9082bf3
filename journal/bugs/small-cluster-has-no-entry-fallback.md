# With up to three relays no fallback named an entry port

**Found by:** a model testing the clients.

**How it showed:** Clients that could not reach the resume port never resumed.

**Cause:** Only a third fallback was given its public URL.

**Fix:** A shorter list ends with the public URL of its last relay.

**Cost:** Not measured.

**Tests:** `TestFallbacksNameAnEntryPortInEveryClusterSize`. `history/blocked-resume-port-has-no-fallback.py` failed before the fix, and passed 3 of 3 runs with it.
