# Mending the sink after the join

| Problem | Options | Chosen, and why | Test |
| --- | --- | --- | --- |
| [A lost setting back made a step early](../bugs/step-after-one-in-doubt-pays-early.md) | Wait the whole delay; follow a setting back only once it is shipped; give due times by the highest offset | The last. A stored state has no delay, and an older copy of the log loses even a shipped note | Three, in its account |
| The same after an import | A new column for the offset, or count from the recovery | Count from the recovery, which changes no table. A report of the due time keeps a job with a worker on time | `ImportedPaymentsTest.theStepAfterAnImportedOne…` |
| [A job failed when it became live](../bugs/upgrade-to-live-kills-a-job-in-doubt.md) | Refuse the upgrade, or allow the step | Allow it, since nothing was lost. After an imported step it still fails, as the manual says | In its account |
| [Two frozen writers](../bugs/frozen-writers-reuse-trimmed-numbers.md) | Compare the file before; list the log at each append; mark each trimming | Marks. A repeated call has the same bytes, and a listing is slow | In its account |
| The claim only listed files | Read all, or warn | Read all, six at a time, since a claim cannot be undone. The added time is not measured | `ShipperTest.aLogWithDamage…` |
| A step was listed in doubt before its line was shipped. A second recovery could pay it as new, after the operator had settled it | | The list waits for the log, as `ListPayments` does | `RecoveredSinkTest.aStepIsListedInDoubtOnly…` |
| A zone signs again only some forgotten records | Lift the limit of 256 | Left open, since archived records and forgotten keys would remain | `@KnownBug` in `ImportedPaymentsTest` |
| A refused send that is run again did not stop its late copy | | The call's id is left out of the comparison | `RerunCallsTest` |
| A recovery waits for a zone of 0.4.1, which cannot report | | The wait is right. `status` and the manual now name the upgrade | `HealthTest.aRecoveryThatWaits…` |

Each of these tests failed before its fix. `RecoveryWatchTest` covers the wait for the clocks, and failed with that wait taken out.

One change has no test. While a reported step waits for proof that its zone held the job, a second recovery keeps the first one's offsets.

## Wrong guess

The due time of an `EARLY` answer was first given by the highest offset too. Two tests of 0.4.1 showed that it must be the true date, and no worker stores it. So a worker now reads the sink's clock from the reply's `time_ms`, and not from a due time.

## A repeat of an earlier step

A second reader found that only the last step's due time was given by the highest offset. A zone can store an earlier step's with a state from the middle of a replay, and a recovery would then have been early by the setting back.
Both now go through `giveDueTime` (`RecoveredSinkTest.aRepeatGetsTheSameDueTimeOnceLaterStepsArePaid`). By reading, a date that is set back and then forward between a payment and its repeat is still missed. The README lists that.
