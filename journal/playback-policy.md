# Who may watch

## The problem

`require_playback_token` was a setting of each relay, so a cloud relay built from the deployment guide played a protected stream.
A play token also downloaded the stream's whole archive, and the only key that signed tokens also signed admin tokens.

## Where the policy lives

| Option | Why not |
| --- | --- |
| A key in each replica's file | A change of leader could change it, and an upgrade that forgot the key would open the cluster |
| A file among the relays' keys | An image with old keys would be open |
| "Any relay in the view has the setting" | Removing the last such relay would open the cluster |
| **Committed in the directory, and in every view** | Chosen. A relay's old setting tightens it at activation, and only an operator loosens it |

A relay without a view answers 503 rather than 401, so that a viewer of a public cluster retries. It still admits a valid token.
A cached view counts only after the first heartbeat has failed or succeeded. Refusing it altogether would stop joins while the
directory is down; the price is that a relay which was down during a change, and restarts during an outage, applies the old policy.

## The backend's key

A delegation certificate in each token would have needed no new file on the relays, but no JWT library writes one. A second Ed25519
key, which nodes accept for every audience but `admin.v1`, works with any. A play token signed with the admin key now costs two verifications.
