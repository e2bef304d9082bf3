# The Raft library and the restart gate

## Problem

The directory issues epochs and fencing tokens, which must never repeat. Raft assumes that a disk never forgets. Here a
replica may return three seconds after a kill with an empty disk, or with a valid copy from half a minute earlier, and
all replicas may restart together. An old disk cannot be recognised locally.

## Library

| Option | For | Against |
| --- | --- | --- |
| etcd raft `RawNode` (chosen) | Every message and tick passes through our code, so the gate and a simulation are ordinary code | Storage, transport and snapshot transfer are ours (about 300 lines) |
| hashicorp/raft | Includes those three | Real timers and goroutines: no seeded simulation. The gate would be a transport wrapper |
| Embedded etcd | Complete | No custom state machine and no hook to stop voting |

Only the first was built. The library draws election jitter from `crypto/rand`, so only leaders tick it; followers use
our seeded timer and call `ForgetLeader` and `Campaign`. One seed then replays exactly.

## Gate designs

1. **Do not vote until a leader has caught us up.** Deadlocks when all replicas restart together.
2. **Remove the member and add it under a new ID.** The library's supported route. It needs a live quorum, and it would
   be needed at every start, since any disk may be old. It deadlocks like the first.
3. **Ask the peers for their term and last position, and use the highest as a floor.** This was the starting design.
   Reasoning found four gaps in it, and the simulation later confirmed each by mutation (`guards.md`):
   - *A peer that answers may have lost its own disk.* Only caught-up peers count toward the small quorum (two of two
     peers, or three of four). Otherwise every peer must answer.
   - *A promise can still be in flight.* With five replicas, the leader holds the old process's acknowledgement, three
     other peers answer without the entry, and one of them acknowledges it afterwards. The entry commits on two disks.
     Waiting for all peers would close this, but five replicas would then tolerate no restart while one is down.
   - *The leader never lowers a follower's match index,* so its next heartbeat makes the follower panic.
   - *The floor can name an uncommitted entry that is then lost,* after which nobody may campaign. Peers therefore report
     their real position, never their floor, and a replica with no leader repeats the round.
4. **Floor plus an incarnation vector** (chosen). Each start announces a higher incarnation, and every envelope carries
   all incarnations that its sender knows. A leader or candidate that sees one rise discards that peer's
   acknowledgements or vote. Any quorum contains a peer that answered the probe, so the news arrives no later than the
   message that would complete the quorum. One mechanism closes the second and third gaps.

To reset the match index, the leader calls `ApplyConfChange` locally to remove and add the voter, with no log entry. That
is safe only because an odd group minus one member has the same quorum size; even sizes are refused. The alternative, a
leadership transfer, would cost an election at every follower restart.

## Cost

- A start takes two round trips, and every envelope carries 56 more bytes.
- In a group of three, a replica that restarts while another is down stays gated until that one returns. Starting the
  missing replica with an empty disk is enough.
- The group size is fixed. Changing it is not implemented.

## Results

Simulated failover after a paused leader, 500 seeds, groups of three and five: mean 1.21 s, maximum 1.9 s.

Three real replica processes and one relay over loopback, at a load average near 100 on 32 cores, four runs each:

| Fault on the leader | New leader answers | The relay has found it | The old leader is caught up again |
| --- | --- | --- | --- |
| SIGSTOP | 0.86 to 1.24 s | up to 0.21 s later | up to 0.03 s after SIGCONT |
| SIGKILL, then an empty disk | 0.86 to 1.27 s | up to 0.21 s later | 0.09 to 0.26 s after its start |

No slot moved in any of them. The state was nearly empty; a catch-up with 40,000 streams has not been timed.

The disk write runs in the loop that also sends heartbeats, so a sync that stalls for about a second causes an election.
The library's asynchronous storage writes would avoid that, and have not been tried.
