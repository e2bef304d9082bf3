# A hall that returned from a pause started ended shows again

**Found by:** a model testing the operator's tools.

**How it showed:** A second `stream.started` with no broadcaster, and the next broadcast was recorded in the old show.

**Cause:** The hall's first report still said live.

**Fix:** For 5 s after a silence, an origin's report restarts no ended show, and recovers none against its peer's report.

**Cost:** A real resume at such a hall is reported up to 5 s later.

**Tests:** `TestReturningHallDoesNotStartEndedShow`. Seen failing without the fix. Scripts, each passing 3 of 3: `operator/returning-hall-merges-shows.py`.
