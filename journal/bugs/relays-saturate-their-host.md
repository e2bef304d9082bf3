# Several relays admitted more than their host could carry (partly fixed)

**Found by:** runs of `cold-burst` on two cores.

**How it showed:** The first 70 s of that scenario, with 32 nodes on two cores and the load generator on two others, had 84,513 misses and 470 dropped sessions.
With 8 larger edges and 10,000 viewers it had 59,122 and 409.

**Cause:** By `getSupply`, each relay counted on its share of a contended core. Those shares only fall when the host is nearly saturated, and then for all at once.
Each also sized its retry hints for 15% of a whole core, so the queue's retries took what was left.

**Fix:** A relay measures the other relays that may run on its cores. Once they use a third of those together, new load fits only below 80% of the cores, by a peak that decays in 5 s, each relay takes an equal part
of the rest, and hints are sized for an equal share. Resumes and moves are decided as before.

| Attempt | Result |
| --- | --- |
| Idle cores alone | Not built: any batch work would keep every newcomer out |
| Half of the cores is always open to the relays | 1,044 and 1,636 misses. Origins and the kernel's packet work, which the relays cause, took the other half |
| 85%, without the peak | Relays admitted in every dip. Two runs passed, and two had 2,631 and 13,578 misses |
| Twice an equal part | In the unit test, a fast surge overshot further |

**Cost:** Where the limit binds, fewer viewers are admitted. Three runs of those two scenarios had 0, 0 and 108 misses, and no drop. They admitted 2,257 and 2,504 viewers in the first, where 2,755 were on time at the peak before.
A `flash-sale` of 11,400 viewers on four cores had goodput 0.944 before and 0.945 after, and reach 0.952 and 0.953.
Each relay lists `/proc` once a second.

**Still open:** Relays in separate PID namespaces do not see each other. A surge that fills the host within 3 s outruns the measurement: 111% in the unit test's model, at a limit of 85%.
Load that grows after admission, such as another tenant's, is not shed:
in the run with 108 misses, the same viewers took 99% of the cores instead of 84% once other work ran on the machine.

**Tests:** `TestRelaysOfOneHostQueueNewcomersBeforeItIsSaturated` fails without the limit. `TestBatchWorkOnTheHostQueuesNobody`, `TestSiblingsRunTheSameSubcommandOnTheSameCores`, `TestRetriesAreSizedForAnEqualShareOfASharedHost`.
`TestSurgeNeverSaturatesAHost` and `TestFullRelayFitsACPUThatSlowsByAThird` are skipped while the open cases are there. They model the cores that admitted viewers need: 110% in separate
namespaces, 108% after a fast surge, and 120% of a core that has slowed by a third.
