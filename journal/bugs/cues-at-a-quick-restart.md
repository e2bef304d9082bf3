# Cues were lost or entered the wrong show at a quick restart

**Found by:** a model testing storage.

**How it showed:** Of 20 shows that started 0.3 s after the previous end and posted a cue at once, 8 got 409, 2 got 200 without delivery, and 7 lost the cue at a reconnect. Of 20 that started 0.1 s after an end, 11 got the cue that had been posted 0.5 s before it.

**Cause:** The leader filed cues under the show that it believed open, and dropped them all when it committed the end. It also answered a gateway's report of streams, which is up to 4 s old, and the gateway gave the answer to whichever connection had the stream's name.

**Fix:** A cue belongs to an epoch: that of the connection which was sent it, and until then the highest granted one. An end drops only the cues up to its epoch. Every heartbeat lists the connections that have opened or closed since the report of streams. The reply names each cue's epoch, and the gateway drops a cue of an ended one.

**Cost:** Two optional fields, and one scan of the gateway's connections for each heartbeat. Behind a gateway of 547cd82 a cue can still enter the next show.

**Tests:** `TestCueOfTheNextShowOutlastsTheCommitOfTheEnd`, `TestUnsentCueOfAnEndedShowIsDropped`, `TestChangedIngestsReplaceTheReportOfStreams`, `TestSessionDropsCuesForAnEndedEpoch`, `storage/first-cue-of-next-show-is-lost.py` and `storage/recent-cue-enters-next-show.py`.
