# Tests that changed with the rules for restored zones and rosters

| Test | Change | Why |
| --- | --- | --- |
| `OpenSeedsTest` | Replaced by two scripts in `RotationTest` and one in `ScheduleTest`, each of which showed its bug | Any change of dice gave a seed another story |
| `WriteOffStagesTest.recordsThatOnlyTheLostZoneCouldMakeGoodDoNotHoldItUp` | The lost zone's new keys are revoked | It relied on the sink dropping records under a newer roster, which was the bug |
| `RestoredZoneTest`, three stories with a rotation after a restore | They force the rotation. One first waits until the zone has noticed | A plain rotation is now refused there |
| `RestoredZoneTest.anOlderRosterCountsOnly…` | It also offers an Admit, which must not count | Stricter |
| The seeds' `RestoredZones` | An exposed zone may sign only Aborts, even after a rotation. The runbook's rotation is forced, 30 s after the heal | The first is stricter. The wait is weaker: no seed now forces a rotation while another zone owes the sink records. `RotationTest.orHadNewKeysForcedOnIt` shows that open case |
| `RollbackIT.aZoneThatIsRestoredWhole…` | The worker outlives the restore, and a message has new words | The test wants a job to go on paying. With a new worker that took a Reassign, which spoiled the true disks. `MistakenRestoreTest` now requires that none is written |
| `RunbookIT.aJobIsDisputed` | It forces the rotation that hides the restore | As above |
| `ConsoleAlarmsIT.showsADisputeAnAlarmAndABrokenLineage` | The dispute and the alarm come from a second, hidden restore | A zone that notices causes neither |
| `KeysIT` and `TokenIT` | They wait for the retired key's deletion. `KeysIT` then puts a copy back, for its check of a replica with only retired keys | Replicas now delete those files |
