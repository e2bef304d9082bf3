# A show that an operator had ended started again

**Found by:** a model testing the directory.

**How it showed:** A broadcaster that reconnected at once got `started 1, ended 1, started 1`.

**Cause:** The stream's show advanced only with the next batch of events, up to 500 ms later.

**Fix:** A grant names a show above the terminated epoch.

**Cost:** None.

**Tests:** `TestGrantAfterOperatorEndNamesNewShow`. Seen failing without the fix. Scripts, each passing 3 of 3: `directory/show-restarts-after-operator-end.py`.
