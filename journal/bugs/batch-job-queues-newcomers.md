# A batch job at nice 19 stopped admission on a host with several relays

**Found by:** a model testing the [limit of a shared host](relays-saturate-their-host.md), which caused it.

**How it showed:** Six edges used 42% of one core, and a busy loop at nice 19 took the idle time. Newcomers and a seller of 64 kbit/s stayed queued, while admitted viewers had a goodput of 1.00.

**Cause:** `GetHostHeadroom` counted all time that was not idle as busy, including what the scheduler would have given to the relays.

**Fix:** Work of a lower priority is subtracted, by the larger of two measurements. The `nice` column of `/proc/stat` includes short-lived processes and other PID namespaces, but no system time and no `SCHED_IDLE`,
and is of no use to a relay that is niced itself. The CPU time of each low-priority process with the relay's list of cores covers those. Other relays count at any priority.

**Cost:** A relay reads the `stat` file of each new process three times, and that of each running low-priority process once a second. A job at nice 1 is subtracted too, although it yields little.

A process on those cores also counts as low-priority if its cgroup has under half of the relay's weight where their paths part, or `cpu.idle`. For that a relay reads each new process's `cgroup` file too.

**Still open:** Work that neither measurement includes counts as busy: short-lived processes of a low cgroup weight, and system or `SCHED_IDLE` time of a process that is short-lived, has other cores, or lowers its priority after its first 3 s.

**Tests:** `TestLowPriorityWorkLeavesHostHeadroom` and `test/faults/history/batch-job-queues-newcomers.py` fail without the fix. `TestLowPriorityProcessesOnTheSameCoresAreMeasured`.
For cgroups, `TestProcessesOfALowCgroupWeightAreMeasured` and that script with `TRIGGER=cgroup`.
