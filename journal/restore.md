# Confirming a restored directory

**Problem.** An audit restored the directory from a checkpoint that predated a shard, while one origin had an empty disk. That origin accepted
it. The procedure was then repeated with the latest file, whose bound was the same, so both directories started at epoch 101,001: eight sequences
had two contents. Relays had meanwhile taken the old file's public policy. After a correct restore, an ended grant was valid again, a running show
got another ID, and its next epoch went to another shard, where a resuming viewer lost an acked segment.

## Who may accept a directory

| Option | Verdict |
| --- | --- |
| Any origin with a checkpoint | A disk from a backup of the file's age accepts it too |
| A floor from the wall clock, or a random margin | Makes a repeat unlikely, and leaves the policy and the revocations outdated |
| Every origin | A fire takes a hall and the directory's majority together |
| Every origin that `vokalo checkpoint` did not give up, one of them with a checkpoint | Chosen |

The floor also rises above the highest epoch on each origin's disk. That covers an operator who gives up the wrong origin. The earlier
decision against it feared a scan of every index; the highest epoch now sits in each index file's trailer.

## What the simulator found afterwards

The first version passed the audit's scripts. One seed in four then got restores, growth and deletions on the real store. About 1,200 seeds ran
after each change.

| Seed | Fault | Fix |
| --- | --- | --- |
| 41, 405, 993 | The directory was lost a second after it had added a shard. Its successor added the shard again at a higher epoch, which would hide what had been acked there | A shard gets epochs only once both of its halls have saved the addition |
| 277 | The first edges to register got all 512 slots, and the first views lacked most nodes. A viewer stalled for 16 s. This predates the confirmation | No view for 4 s, and none before the slots are placed |
| 1021 | The old file's two origins confirmed it: one was empty, and one had been cut off. The added shard's origins were refused, which changed nothing | A refusal restarts those 4 s |

Four further kinds of failure were faults of the simulated operator or of the judge's inputs, such as taking a relay that had not registered again for removable.
With the confirmation and the floor undone, 21 of the 50 such seeds below 200 fail, 16 of them with a repeated epoch. At first none did: the
restored directory adopts an epoch that is on air, which hid the repeat. The operator now also takes a grant that is never attached.

## A show that stayed on its shard

Its next epoch must be below the added shard's first, and above all that the lost directory issued, which nobody knows.

| Option | Verdict |
| --- | --- |
| Make a change of ladder seamless across shards | The gateway, both origins and every parent would have to carry the previous epoch |
| The epoch on air plus a margin | A queued seller's retries can use up any margin that fits |
| Record each such show's epoch in the checkpoint | A checkpoint for every takeover, and still a second behind |
| Give each directory its own part of the 1,000 reserved epochs, by its number of ancestors | Chosen: disjoint with no communication. It lasts for ten restores |

## A show's ID

Events now name the show under which the origins store the epoch. Taking that literally broke the common case: a seller who ends and starts again
within 3 s holds a grant that names the ended show, and replay corrects that from the end marker. The leader makes the same correction.

## Rolling upgrades

A replica of 5e76e0c exits on an unknown field of a command. Tolerant decoding would not help, since it would then diverge. The state has a version,
which the leader raises when every replica reports the next.
