# dispute-outlives-write-off (open)

**Found by** the fixer of [alarm-outlives-write-off](alarm-outlives-write-off.md) (a model), in the simulator.

**How it shows.** A restored zone sends a false branch to a sound one, which seals it onwards before the sink has refused it. That takes a restore, and a slow or cut link to the sink. After the restored zone is written off, the sound one still counts the job as disputed, so its `status` fails until the job's true branch comes there. Only the sink's branch pays.

**Cause.** A zone knows where a disputed branch came from only by its last record, which here names another zone.

**What was considered.** Ending every dispute that is older than a write-off would also hide those of another faulty zone. The fix left to try is to keep, with the dispute, the zone that wrote the record that the sink refused. That changes what zones apply, so it needs a new format.

**Test.** `WriteOffTest.evenIfThatBranchWasSealedOnwardsBeforeTheSinkRefusedIt`.
