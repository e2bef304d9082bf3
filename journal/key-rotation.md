# Key rotation

## Problem

Five keys must be replaceable with no downtime: the authority, node certificates, and the token, grant and ticket keys.

## Options

| Option | Verdict |
| --- | --- |
| Reload keys in running processes | Not built. Clients' trusted roots are fixed in each `tls.Config`, so it needs hand-written chain verification, and links opened under a leaked key would stay open |
| Two steps: sign with the new keys, then drop the old | Wrong. The first node to switch is refused by all that have not restarted |
| Three steps, each with a rolling restart | Chosen. It needs only the restart, which must be safe anyway |

Each step's files are derived from two stored generations, so a step can be repeated after a crash.

## What the tests showed

- The first run under load hung in the read-back. The simulator held keys from before the `trust` step, and so refused the
  switched origins. Tools that hold keys are part of a rotation too.
- The `switch` step under load is part of the test in [rolling-restart.md](rolling-restart.md).
