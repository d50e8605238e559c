# A restored sink skips a newer database

**Found by** the tester of clients (a model). It is [the same bug](restored-sink-skips-a-later-database.md), with every site restored.

**Test.** `WitnessesTest.andOneThatWasAddedAfterTheBackupIfAnyReplicaHasTheSetting`.
