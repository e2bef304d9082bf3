# A new leader counted silent instances as booting

**Found by** a model testing the directory.

**How it showed.** It cancelled four real replacements as surplus, and 1 instance served for a target of 4.

**Cause.** An active record without a report in this term counted as just activated, for a whole boot deadline.

**Fix.** The planner gets the committed expiry of the lease, and does not count such an instance.

**Cost.** None.

**Tests.** `TestNewLeaderKeepsTheReplacementsOfSilentInstances` failed on the earlier code and passes. `directory/silent-instances-count-as-booting.py`.
