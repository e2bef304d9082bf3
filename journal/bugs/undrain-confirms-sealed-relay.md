# `node undrain` confirmed a relay that would not serve

**Found by:** a model testing the directory.

**How it showed:** It printed `active` for a partitioned relay that had sealed itself. By reading, it also made a relay admit clients after SIGTERM.

**Cause:** The answer needed only the commit.

**Fix:** It waits until the relay reports that it acts as an active one at the new revision. A process that has asked for its own drain cannot be undrained.

**Cost:** `undrain` waits for up to two heartbeats, and fails for a silent relay.

**Tests:** `TestUndrainNeedsTheRelaysConfirmation`, `TestRelayThatShutsDownCannotBeUndrained`. Seen failing without the fix. Scripts, each passing 3 of 3: `directory/undrain-confirms-sealed-relay.py`.
