# forgotten-seal-cannot-be-retired

**Found by** reading (a model), and shown in the simulator.

**How it shows.** A zone seals a job, and is restored from before that. The sink's head is the Seal, or its Abort. After `zone recover` the job is listed as lost, `job retire` does not end it, and `status` goes on failing.

**Cause.** To reclaim the job, the zone must put the Seal in its tree again. A shard keeps no copy of a record that it took before format 7. A copy under revoked keys proves nothing, since a thief could have made it. And no Retire may follow a Seal, since the receiver could still admit it.

**Not fixed.** It needs a receiver that aborts a Seal by its hash alone, which is a new rule for zones and verifiers.

**Tests.** `RotationTest.itsJobCanThenBeRetired` and `soCanOneWhoseSealTheSinkTookBeforeFormat7` are expected to fail.
