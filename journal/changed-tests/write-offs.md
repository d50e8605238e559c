# Tests changed with the two-stage write-off

| Test | Old claim | New claim |
| --- | --- | --- |
| `OtherZonesTest` | The command waits for the other zones' records, before and after a write-off | Removed with that class. `WriteOffStagesTest` and the random seeds require the same of the sink |
| `FalseSealsTest.soDoesAZoneThatHears…`, and ten tests of `WriteOffTest` that hold records back or cut a zone from the sink | A write-off strands jobs whose records are late, and the zones then answer truthfully | The same, for the one-stage entry that 0.3.1 logged, which they now log directly. A new write-off waits for those records, as `WriteOffStagesTest` requires |
| `WriteOffTest.aJobThatIsStillStopping…` | No Seal follows the news of a write-off | No Seal follows the news of its first stage |
| `WriteOffIT` | With a zone paused, a forced write-off prints a list that may be short, and exits with 3 | It exits with 3, names that zone and prints no list. It is no longer forced |
| `RunbookIT.twoZonesAreLostForGood` | A write-off is refused if the command cannot reach another zone that the sink hears | Dropped: the sink asks that zone itself. The first of two write-offs names the other lost zone and prints no list. The silence is 3 s, and the default is still checked in `WriteOffTest` |
| `ShardsIT.aWriteOffSucceedsOnly…` | The failure says "Make none of them again" | It says "Create none of its jobs again" |
| `ConsoleAlarmsIT.showsADispute…` | A restored zone takes creates, and the overview shows an alarm and a dispute | A restored zone takes none. The overview shows the restore and the dispute, and the alarm once that zone is down |
| `ConsoleIT.aDrainNamesWhatItLeft…` | Two jobs that were left for one reason are shown | Sixty for one reason do not hide one for another |
| The simulator's `Settling` | Every job and zone settles | The same, but for lost zones and their jobs, of which `WriteOffs` requires an exact list. A job need not be evicted to a zone that is written off |
| The script `write-off-at-halted-sink-says-run-again --control` | At a sink that has restarted on its own data, a write-off ends the wait for the lost zone, and lists the true step | It no longer applies. The sink cannot tell that from a restore, where the same list pays steps twice. `WriteOffIT.aSinkThatWaitsForTheLostZone…` requires a refusal, and the true step after `federation excuse` |
| The script `alarm-outlives-write-off` | A restored zone is drained and written off, and its alarm then ends | Its set-up no longer applies, since a restored zone moves no job. With that drain allowed to fail, the script passes. `RunbookIT.aJobIsDisputed` makes the same claim |

A second reader (a model) compared this list with the changes since 0.3.1 to `WriteOffTest`, `WriteOffIT`, `RunbookIT` and `ConsoleAlarmsIT`. Each replacement is as strict for the new rule.
The list leaves out two changes to the set-up of `RunbookIT.twoZonesAreLostForGood`, which weaken no claim: its finishing loan is smaller, and z03 is restarted. `ShardsIT`, `ConsoleIT` and `Settling` were not compared.
