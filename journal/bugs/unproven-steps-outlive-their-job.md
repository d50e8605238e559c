# A report of lost steps outlived its job

**Found by** [seeds that restore zones amid a recovery of the sink](../restores-in-a-recovery.md). No release had it.

**How it showed.** A job's Create was lost with the sink, and its zone was restored without it. A worker still reported its steps. The id was created again, and the new job began with those steps in doubt.
It took their due time too, so it paid early by its own schedule.

**Cause.** The sink keeps a report until a record shows that its zone held the job. Any later record counted as that proof. So a lying zone could also skip steps of a job that was moved to it much later.

**Fix.** A report is no longer believed once its zone has brought all its records, or has reserved the id again.

**Tests.** `RecoveredSinkTest.anIdThatIsCreatedAgainInheritsNoStepOfTheJobThatWasLost` and `aZoneThatNeverHeldTheJobIsNotBelievedAndNobodyIsOnceTheJobHasPaid`.

## Its standby copy did too

A standby kept the lost job's copy, since the new job's had the same epoch and no later step. It acknowledged the new one all the same, so a takeover would have started from the wrong state.
A copy with another salt now replaces the old one. `RecoveredSinkTest.norDoesItInheritThatJobsStandbyCopy` failed before that.

The first fix missed an old copy of a later epoch, which kept every new copy out. A second reader (a model) found that, and the test now has both cases. [One case is open](takeover-from-a-lost-jobs-copy.md).

## A second recovery revived the report

Seed 510921 lost the sink again, and with it the new reservation. The log still had the old report, and the second recovery believed it. So the new job paid early, or had steps in doubt that nobody had paid.
A report now counts only in the recovery that it was made for, since each zone reports again in the next. The old one's row stays, unread. `RecoveredSinkTest.evenIfTheSinkIsLostAgainWithTheNewReservation` failed before that.
