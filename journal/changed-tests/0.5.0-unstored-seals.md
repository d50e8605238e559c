# Tests changed with unstored Seals and the collector's flags

These changed with [unstored Seals](../unstored-seals.md) and [the collector's flags](../collectors.md). A model that wrote none of the changes compared each with 9e40831e. The verdicts are that model's, and nobody has read its additions.

| Test | Change | Verdict |
| --- | --- | --- |
| `DrillIT.anUndoBringsBackOnlyTheJobsThatTheDrainMoved` | Three zones, and an undo with no `from`. It also checks the zone and `undo` | Stricter, but then no test ran an undo with `from`. `anUndoFromOneZoneLeavesTheJobsOfTheOther` now does |
| `JvmFlagsTest`, room for states and jobs | It read only a crowded machine's flags | **Weaker.** It now reads both sets |
| `JvmFlagsTest.everyFlagIsTheLaunchersOrInTheManual` | None, but the machine's cores now chose the set that it saw | **Weaker.** It now reads both sets on any machine |
| `JvmFlagsTest`, a full heap under 1 GiB | It read only a crowded machine's flags | Narrower, and renamed to say so. Other drills have the launcher's limit of 8 GiB, so no flag bounds their memory. Only `GrowthBenchmark` measures that, and CI does not run it |
| `EncodingTest.aSealAndAnAdmitHaveTheirUsualBytes` | It passes no unstored checkpoint | As strict, but it missed the new branch. It now compares an unstored Seal's bytes too |
| The seeds' workload | Every second job that was small has 4 KiB | As strict: no check changed, and `SimulationTest` also demands two more rare events. Small states get half as many jobs |
| The seeds' faults | Killing or deposing a leader also deposes one at the zone's next unstored Seal | Stricter: the old fault still strikes. The new one ends with the others when the world heals |

## Tests of a shortage of CPU

The same model read these. None removes or loosens a line of an older test.

| Commit | Tests | Verdict |
| --- | --- | --- |
| b3fe367e | `PracticeTest` | One new test |
| 18562f65 | `ReplicaTest`, `SinkMachineTest`, `Notebook` | Two new tests. The notebook's gate is open unless a test closes it |
| 2690f7a0 | `CpuBudgetTest`, the simulator's shared core | One new test. The core is free unless a test gives it a cost, so older tests keep their timing. So no seed plays a leader that is short of CPU |
| e209c97a | `IllLeaderTest` | One new test, which also demands an election when the stall lasts |
| 32d70220 | Two planted bugs | New |

Another model read the four tests that this reading changed. It found that an undo with `from` which did nothing would pass, so `DrillIT` now also has one that must bring back all 200 jobs.
