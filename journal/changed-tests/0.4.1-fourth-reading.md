# A fourth reading of the tests that changed in 0.4.1

A second reader (a model), which wrote none of the changes, read each test, simulator check, planted bug and script that lost or changed lines from 5389d232 to 82979a20. The models only gained lines. The runs were on 0dedf74b.
None is weaker without a reason.

| Test | Verdict | Checked by |
| --- | --- | --- |
| `LostCountTest`, ties of the zones | Rightly changed. It requires a wait, and then the exact due time | **Running.** It passes, and fails if the later half prevails |
| `ContainmentTest.anEpochThatALiar…` | As strict | **Running.** It passes, and fails if a move is not found by its Seal's hash |
| The planted bug restore-not-compared | A scripted test catches it. The fixed seeds no longer do, by its author's account | **Running** that test with the bug |
| `LostCountTest` with old formats or zones, and `WrongClocksTest` slewing back | Weaker for a reason. Steps may be late, within bounds, since runs that look the same paid early | Reading |
| `ClockFaults` | Two new excuses, only in old formats, which had no such faults before. The late one is for the whole run so far, of up to about 70 s, and for every shard | Reading |
| `SimulatedZone` | Weaker for a reason. A restored zone's record is not checked again if its hash is known | Reading |
| `RollingUpgradeIT`, `KeysIT` | Weaker for a reason. The first takes either of two refusals. The second repeats its command, and checks only the exit status of the earlier runs | Reading |
| `MoverTest`, `RowFileTest`, `NoWithoutProofTest`, `HiddenRestore`, and the archive's tests | Rightly changed, and as strict | Reading |
| Raft's `World` | It mirrors a new rule of `RowCopier`, so it cannot show that the real copier follows it | Reading |
| `WorkerRanksTest`, `RestoredZones`, `MistakenRestoreTest`, `KernelClocksTest`, `GrownGroupTest`, the Node worker's test | Stricter | Reading |
| `LeaderSearchTest`, and Raft's seeds in format 5 | Both gaps of the third reading are mended | Reading |
| The scripts restored-sink-spoils-the-true-data and alarm-outlives-write-off | New set-ups, with the same verdicts | Reading |
| The script audit-passes-zone-that-lost-records | The same verdict, but this release no longer writes other records at the lost leaves | Reading |
| The script late-copy-after-a-refusal-by-the-command | Weaker for a reason. `job retire` now exits with 3, after which the late call may still end the job, and the script allows that | Reading its recorded diff |

## Promises

The README's five promises are unchanged since 0.4.0. These are the changes to docs/promises.md that give something up.

| Promise | Weaker than | What it gave up |
| --- | --- | --- |
| After a zone is restored | 0.4.0 | Two workers of that zone may compute one epoch, and "only one of them pays" became "each step is paid once". Some proofs need the zones finalized, and not only the sink |
| 1, early steps | 2b038f05 | Clocks that "gain alike" became ones that "both overstate", which includes zones that missed a fall of the count. "All gain as slowly as an oscillator drifts" became "most … run fast unnoticed". It now covers unfinalized shards, which is stronger |
| 1, early steps | 0.4.0 | Most of a shard's machines must lose count, where it was every one. The zones must now be wrong too, which is stronger |

58ed1915 weakened promise 4's "the job runs nowhere". 82979a20 restored those words, and lists [the miss](../bugs/sealed-job-pays-until-the-fence.md) as a known issue, which has no test.
