# takeover-after-a-recovery-fails

**Found by** the tests for [an early step](step-after-one-in-doubt-pays-early.md), which could not get as far as that step. No release had either bug. In both, a zone was lost together with the sink.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The takeover was refused, since the zone "has named no standbys" | A standby note decides nothing about a job, so a shard that paid nothing did not ship it | A new note is shipped at once, as a new description of a site is |
| A job failed in its standby with "step 2 cannot follow the sink's last step, 0" | None of its steps was in the log. The sink took it for a job from after the recovery, since its head, the Takeover, was that new | The sink goes by the job's Create |

**Tests.** `RecoveredSinkTest.anIdleShardShipsANewStandbyNote` and `theStepAfterOneInDoubtWaitsForTheDueTimeThatWasStoredWithItsState`. Both failed in these ways before the fixes.
