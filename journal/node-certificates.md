# A certificate for each node

## Problem

All relays shared one certificate and `ticket.key`, from which the key of compact publish tokens was derived. With one edge's files and
the stock binary, a trial published as any seller, took over a show, beat a revocation, downloaded an archive, registered as a central
relay and replaced a running edge. The remedy was a rotation: three restarts of every node.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| What a revocation names | A serial number; an ID and a time; an ID for ever | The ID. A node beside the authority issues a new certificate at each start, which would escape the other two. The price is a new ID for the replacement |
| Where the ticket key lives | Random, in the Raft log; derived from the grant key and a committed generation | Derived. No secret enters the log, a checkpoint or a backup, and a rotation needs no further step |
| Tickets of a revoked relay | One key, replaced; a key for each relay; Ed25519 signatures | One key. With a symmetric key for each relay, every relay needs all of them, so a thief has all. Signatures would confine the damage to one relay's tickets, but they triple a ticket's length and put a signature into every refusal. Neither was built |
| Replacing that key | At once; handing out the next key ahead of time; in timed steps | Steps. At once, relays up to 1.1 s apart refuse each other's handoffs. A key that is handed out ahead is on the stolen disk too. Accept at 0 s, sign at 1.2 s and refuse the old at 3.5 s ends within 4.6 s |
| Compact tokens at a relay | A hash of the token in the grant; asking the directory and caching the answer | Asking. The hash was the first plan, but RTMP must refuse a key before any grant exists, and a grant from an old gateway has no hash, so the call was needed anyway |
| Who signs a cloud certificate | The authority's key on the replicas; the replica's certificate as an intermediate | The intermediate. Nodes accept a chain of three only for a cloud relay, and the old release verifies it unchanged |
| A second process with a node's certificate | The later displaces the earlier, as before; the later waits while the earlier is connected | It waits. A process that exits closes its connection, so a restart is as fast as before; after a power cut it waits for the lease of 3 s |
| Retiring the shared secrets | One step; certificates and stream keys apart | Apart. Certificates can go minutes after the roll, while keys typed into cameras last for months |

## HLS sessions after a revocation

An HLS player's ticket is in its URLs and cannot be renewed. It kept its relay through a replacement of the key, but got 401 at a later failover.
At first a later move of its segments failed too; its relay now signs a new ticket for the URIs at another relay.

| Option | Verdict |
| --- | --- |
| Accept the replaced key for HLS | The revoked node could still admit viewers |
| At the revocation, each holder tells the redundant ones of its sessions | A transfer for every session at once, and state that must outlive a restart |
| A second MAC under the issuer's own key, which the directory discloses to the others at a revocation | The next node to be revoked then has those keys, so sessions survive only one revocation |
| The redundant holder asks the directory | Puts the directory on the path of a failover |
| An Ed25519 signature | 86 more characters, and the public keys of cloud relays that no longer exist |
| **A MAC under a key of the pair of relays** | 25 more characters in a playlist's URL. A thief has only its own pairs, after any number of revocations |

The pair's key is derived from the recipient's secret and the issuer's ID, so a recipient needs one secret and no list of issuers. An issuer asks for the keys that
it lacks in its heartbeat; sending all of them in every reply would cost the square of the fleet. The deterministic simulator has no revocation, and its URLs have no voucher.

## What remains

- A session that joined at the revoked node cannot be told from a forged one, so it survives only the failover that the revocation itself causes.
- Until the shared certificates are retired, the directory hands upgraded relays the old ticket secret, because old relays verify with it.

## Upgrades

`make test-upgrade` passed at its first run: 14 restarts under the audit's load, longest delay 2.0 s, and 166 s stored of an RTMP
seller's 169 s. The seller's relay takes 60 s of the run, since it waits for an encoder that cannot be handed off.

A later run failed. Retiring the shared certificates replaced the ticket key as fast as a revocation does, and two viewers that had stopped
reading followed a handoff with a ticket whose renewal was still behind it in their socket. Nothing is stolen at an upgrade, so relays now accept
the old key, from memory, until its tickets have expired or the next withdrawal. HLS players keep their failover through an upgrade too.

The steps from 65937c9 cost 63 s because `systemctl restart` drains: old relays waited for handoffs while their origins were gone. Since no
link survives that upgrade, a drain can save nothing. With SIGKILL to all origins and relays at once, on nine nodes:

| To | Longest gap of a native seller's viewer | Of an RTMP seller's viewer | Newcomers refused for | Stored of 24 s, native and RTMP |
| --- | --- | --- | --- | --- |
| 5e76e0c | 1.8 s | 3.5 s | 1.2 s | All, and 21 s |
| This release | 1.5 s | 3.5 s | 1.0 s | All, and 21 s |

The lockout came from giving the backend its new key before the relays knew it. That is now the last step.
