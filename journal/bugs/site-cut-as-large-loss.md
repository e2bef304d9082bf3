# A cut of the site's link was taken for a large loss

Seed 148 failed with `forced_downgrade`: 2 s after a 5 s cut of the whole site, an HLS player changed its holder and got the lowest rendition. No relay had failed.

The first guesses were a burst of HLS failovers and an upgrade time that had not arrived. The new holder had counted one failover, and knew the upgrade time.
The directory is inside the site, so it had marked every edge as silent. The first view after the cut showed nine lost relays, and that one failover began a large loss. A central relay did the same, and native viewers were subject to the same rule.

Losses of edges and cloud relays that only the view shows are now discarded for 4 s after a sign of a cut. Outside the site, that sign is a load hint older than 1.75 s. At a central relay, it is a lost relay in every outside failure domain.
Relays that failovers had made suspects still count. The price is that a real loss in those seconds is recognized from the failovers alone.

One case is left: after a cut so short that the view keeps a whole domain alive, a central relay still counts the silent relays of the others.

`TestSiteCutLowersNobodyAtAnEdge` and `TestSiteCutLowersNobodyAtACentralRelay` fail without the change.
