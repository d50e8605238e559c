# A restored sink skips a database that came after the backup

**Found by** the tester of [K10](K10.md)'s fix (a model) as a lead, and shown by the testers of the operator's tools and of clients (models), the second as `restored-sink-skips-a-newer-database`. A sink and its zone were restored and started before the database, and paid again 20 and 25 steps that it had.

**Cause.** Only the shard's note said whether to await a database, and the note was as old as the backup. A shard with no job awaited nothing.

**Fix.** A cold start awaits the database if the note has one, or if any replica that answers has the setting, which each now says with its clock. Only a shard that has neither jobs nor a note, and so is being founded, awaits nothing.

The lead's other half was real too. The feed took its lock for writing before it compared, so after a cold start a table that could only be read stopped every payment. It now compares first. A read-only server is still not asked unless the URL says `targetServerType=any`, since it may be a standby that lacks what the primary could show.

**Tests.** `PostgresFaultTest.soDoesOneFromBeforeItHadADatabase…` and `afterAColdStartADatabaseThatCanOnlyBeRead…`, and `WitnessesTest.andOneThatWasAddedAfterTheBackup…` and `andOneOfAShardThatHadNoJobAtTheBackup`. All failed before.

**Cost.** Adding a database by restarting every replica at once pays nothing until it answers. One at a time, nothing waits.

The tester also noted that a write-off lists last steps which an awaited database might show to be too low. The shard now refuses one until then (`WitnessesTest.noZoneIsWrittenOffWhile…`, which failed before).
