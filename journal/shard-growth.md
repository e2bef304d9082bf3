# Adding shards

**Problem.** The shard was `group % shard_count`, fixed at creation. Full origins could only queue sellers, and a cluster rebuilt with
two shards looked for half of its recordings on an empty disk.

The options below were compared by reasoning, not built. Only the chosen design was run.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Stored data | Copy moved groups: terabytes, competing with live ingest, and a state in which neither copy is complete | Leave it. A table maps (group, epoch) to a shard |
| Boundary | An epoch per stream: up to 100,000 entries in every view | One first epoch per addition, above all issued epochs. The table has at most about 1,000 group numbers at 64 shards |
| When a stream moves | At its next epoch, as first planned. A takeover or ladder change on another shard is a newcomer there: it can be queued, it skips the headroom check, and its status lacks `PreviousLast`, which viewers need to finish the old epoch | At its next show. The first epoch leaves 1,000 epochs for open shows. A takeover still crosses shards in the 2.5 s before the directory has seen a show start |
| Old views | Wait until every node has the table: a silent node blocks it for ever | The grant and the resume ticket name the shard |
| Fencing the old shard | Through heartbeats: up to 4 s late, and only while the directory is up and the old epoch on air | The gateway sends the grant to the earlier shards, which store one marker per stream |
| Finding a live stream | Tell relays each stream's epoch: puts the directory on the join path | Parents subscribe at every shard that can have the stream's next epoch |

**Wrong guess.** Watching two shards first seemed to need no other change. With the old shard down, the new one answers "unknown", and
relays would have ended the viewers of a stream that was only interrupted. "Unknown" is now final only if every watched shard can answer.
