# forgotten-seal-cannot-be-retired

**Found by** reading (a model), and shown in the simulator. No release had it.

**How it showed.** A zone sealed a job, and was restored from before that. The sink's head was the Seal, or its Abort. After `zone recover` the job was listed as lost, `job retire` did not end it, and `status` went on failing.

**Cause.** To reclaim the job, the zone had to put the Seal in its tree again. A shard keeps no copy of a record that it took before format 7. A copy under revoked keys proves nothing, since a thief could have made it. And no Retire may follow a Seal, since the receiver could still admit it.

**Fix.** The receiver [aborts the sink's head](../revoked-keys.md), unless it has a verdict on that Seal, and the sender's Return follows the Abort. The job then starts from any state that a zone has. Verifiers need no new rule, which this account once feared.
A receiver that is not finalized cannot do that, so the job stays lost until it is. If nobody kept a Seal from before format 7, its lineage has a gap, like that of any record which a zone forgot then.

**Tests.** `RotationTest.itsJobCanThenBeRetired` and `soCanOneWhoseSealTheSinkTookBeforeFormat7` failed before the fix. `aSealThatNobodyCanShowKeepsItsVerdict` and `andALateEnvelope…` check that a Seal gets one verdict.
