# Changed tests: records at the sink, and takeovers

| Test | Old claim | New claim |
| --- | --- | --- |
| `OpenSeedsTest`, seeds 914349 and 912057 | Each shows an open bug | Removed. Scripts in `WriteOffStagesTest` and `RestoredZoneTest` tell the same stories |
| `WriteOffStagesTest.recordsThatOnlyTheLostZoneCouldMakeGoodDoNotHoldItUp` | A Seal under keys that the sink never heard of is never taken, and the job is listed | The same for revoked keys. Under unrevoked ones the job now pays on, which a new test checks |
| `RestoredZoneTest.anOlderRosterCountsOnlyForAVerdictThatItsSenderBrings` | | Only renamed, since it is about records that nothing descends from |
| `ShardsIT.aWriteOffSucceedsOnlyOnceEveryShardHasTakenIt` | With a shard down the command fails, and the test declares the zone lost at the other by hand | The command fails, and has itself declared the zone lost at the other. It uses `--force`, as the call by hand did |
| `WriteOffIT`, after the write-off | `lineage show` and `audit` exit with 3, for want of the lost zone's records | They pass, and an export of a job that the lost zone created verifies |
| `AuditIT.peersCopiesDoNotHideThatItsWriterHasLostARecord` | The lineage is broken | The lineage verifies, since its chain is whole. The audit reports the same fault |
| `AuditIT.aZoneThatIsDownMakesItIncompleteAndIsNamed` | A job that the zone created has an incomplete lineage | It verifies from the sink. The audit is still incomplete |
| `RunbookIT.aJobIsDisputed` | The audit after the write-off exits with 3 | It passes. Once the zone's keys are revoked it still exits with 3 |
| `RolesIT` | Zones may not call `ListHeads` | They may, since a standby lists an absent zone's jobs |
| The simulator's `Lineages` | Every committed record extends its job's chain | The same, but for a Takeover that the sink has not taken, and for records of epochs below one that it has. A zone may also abort a job as "another branch" once the job has a Takeover |
| The simulator's `Answers.checkDone` | A done move has its Admit in the chain | The same, unless a zone was written off and the sender's standby took over after the Seal. T7 allows that when both ends fail |
| The simulator's `RestoredZones.onCommitted` | A sound zone writes one record after any other | The same, apart from Takeovers |
| `HashedRecordTest` | Type 8 is unknown | Type 99 is, since 8 is a Takeover |
| `ExportIT` | Both verifiers judge an export and its forgeries alike. `verify --json` has three fields | The same, with the sink's confirmation left out of each forgery, since it would give the forgery away. New tests put it in. The JSON also has `confirmed` |

A second reader (a model) checked the rows on `ShardsIT`, `AuditIT`, `RolesIT`, `HashedRecordTest` and the simulator's checks against the diff, and found them true.
One change was missing from the list: `Answers` now lets a departed job have no destination, if the sink has taken a later Takeover of it.

Another second reader (a model) checked the rows on `OpenSeedsTest`, `WriteOffStagesTest`, `RestoredZoneTest`, `WriteOffIT` and `RunbookIT` against the diff. Each replacement is as strict.
The list leaves out a third seed that was removed, 915994. `ScheduleTest.andSoDoesOneWhoseWorkerThenDialsAgain` tells its story. That reader wrote the row on `ExportIT`. A third reader (a model) checked it against the diff, and found it true.
