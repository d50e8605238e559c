# dispute-outlives-write-off

**Found by** the fixer of [alarm-outlives-write-off](alarm-outlives-write-off.md) (a model), in the simulator.

**How it showed.** A restored zone sends a false branch to a sound one, which seals it onwards before the sink has refused it. After the restored zone was written off, the sound one still counted the job as disputed, so its `status` failed for ever. Only the sink's branch paid.

**Cause.** A zone knew where a disputed branch came from only by its last record, which here names another zone.

**Fix.** The leader logs, with the sink's refusal, who wrote the record that was refused. The job's row keeps that, and `GetJob` gives it as `forked_by`. It is right however far the branch has gone.
For a dispute that an earlier release logged, the zone that sent the job stands in.

**Tests.** In `WriteOffTest`: `evenIfThatBranchWasSealedOnwardsBeforeTheSinkRefusedIt`, which failed before the fix, `orWasAdmittedByAFurtherZone` and `butNotADisputeThatAnotherZoneCaused`.

**Cost.** A field in a disputed job's row, and one in a refused transfer's. They are part of the zones' format 4, so they begin once all of a zone's replicas are upgraded.

## The same mistake elsewhere

- **The audit** looked for the fork's records, which are hidden once the lost zone's keys are revoked. It now goes by `forked_by` (`AuditorTest.aDisputeIsNoFaultOnceTheZoneThatBeganItIsWrittenOff`).
  `RunbookIT.aJobIsDisputed` revokes such keys on real processes, and with the old audit put back it exited with 1 just there. That takes a job whose two branches are both the lost zone's: with another zone's Admit on each, the old audit found the fork anyway.
  That is the zone's own word, but so is the dispute. A lineage's fork is also traced back before a zone is blamed (`aForkIsTracedBackToTheZoneThatBeganIt`).
- **An envelope that was sent again after the refusal** lacked the refused records. Its receiver could never get its verdict judged, since the sink waited for the gap to be filled. That paged as `records_unconfirmed` for ever, and no later write-off could give its list.
  A transfer now keeps those records, and they travel with its Seal (`WriteOffTest.orWasStillOnItsWayThere`, which failed before that).

**Turned down.** Closing such a transfer without a verdict would change which Seals a replica may write, so replicas of two releases could sign different records.
