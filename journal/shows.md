# Shows

## Problem

Webhooks followed epochs, from one leader's memory. Every reconnection, change of bitrate and change of ladder sent `stream.ended`, a change of leader
lost queued events, and a restart of both origins ended every broadcast after 3 s. Replay joined epochs by its own rule (no end marker, under a minute apart),
so a recording and the events could disagree.

## Options

| Where the show is decided | Why not, or why |
| --- | --- |
| Each origin, at attach | It knows an end at once, but the halls decide apart, and a description must have the same bytes in both. A restart forgets the show. |
| The directory from reports, and replay by the same rule | Two clocks for one window: a gap near the limit splits in one and joins in the other. |
| The directory, with the ID in the grant (chosen) | Both halls store the same ID with no new message, and the directory stays off the media path. |

The grant's weakness is an explicit end followed at once by a new grant: the directory hears of the end up to 2 s later, so the grant names the ended show.
A synchronous end would put the directory on the path of `Close`. Instead the ID is defined as the lowest epoch that may belong to the show. After an end
of epoch E that is E + 1, which the directory and replay can both derive. A counter would not allow that.

A timeout races with a grant in the same way. The end carries the last granted epoch as a precondition, and a grant restarts the window.

Events are entries of the Raft log, and each receiver's cursor is too. That costs one commit for each half second with any change, and one for each delivered batch.

`Open.NamesShow` exists because a replica that replays old log entries must reach the same state as one that starts from an old snapshot.

## Not solved

A native publisher can resume an epoch after the window. That epoch's description is already stored, so its recording stays with the earlier show, which opens again under its ID.
