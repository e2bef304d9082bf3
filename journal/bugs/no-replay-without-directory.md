# Replay is refused after both halls restart in a directory outage

**Found by:** the list of known bugs.

**How it showed:** With the directory down, both halls were killed and started. Listings were refused until the directory returned.

**Cause:** A started hall serves replay only once the directory, or a peer that has heard from it, has confirmed that it knows every deletion.

**Fix:** None is possible without breaking the promise that a hall which was down learns of a deletion before it serves replay. Take two histories. In the first, the halls stop, the directory stops, and the halls start.
In the second, an operator deletes a recording just before the directory stops. The halls' disks and messages are the same in both, so they cannot serve the first and refuse the second. Three designs were considered, and none was built:

| Design | Why it fails |
| --- | --- |
| Proof that the disk is not a backup, such as its inode or the host's boot ID | The second history has no backup |
| The relay states the latest deletion that its view has | A relay that lost the directory just before the deletion has the same view in both histories. A deletion does not wait for relays, and cannot wait for one that is cut off |
| A lease, during which the directory confirms no deletion that a hall lacks | It would cover only restarts shorter than the lease, and would delay every deletion by the lease while a hall is down |

A refusal is retried, and a deleted recording that was served cannot be taken back. `vokalo export` reads the recordings meanwhile.

**Cost:** None.

**Tests:** `test/faults/directory/no-replay-without-directory.py`, an expected failure.
