# retired-jobs-steps-in-doubt-stay-unknown

**Found by** a review of the bugs of 0.5.0 (a model). Rank 1.

**How it showed.** An operator retired a job whose last steps were not in the off-site log, and the sink was then lost. Those steps were listed in doubt as `unknown`. About one seed in a hundred showed it.

**Cause.** The zone erased the job's state as it logged the Retire, so nothing could replay the steps.

**Fix.** `Retirements` pauses the job, and logs the wish to retire it in the same command. Every leader writes the Retire once the pause is shipped and any steps in doubt are replayed or settled. See [the options](../states-wait-for-the-log.md#an-operators-retire).

**What failed first.** The first fix kept the wish only in the leader's memory. A tester (a model) and the outside check found three faults, and it was taken out:

| Fault | Now |
| --- | --- |
| A move or an election between the two records left the job paused for good, and the caller heard a refusal | No such job is sealed, and a new leader reads the wish |
| A retirement that had timed out showed no trace, and happened when the storage returned | It still happens, as any logged change does, and `job show` says so meanwhile |
| A call with no epoch that raced the job's arrival skipped the pause | The leader proposes no Retire for a job that it does not hold |

An excuse for such jobs in the simulator's checker was tried too, and removed, since it hid the bug from every long run.

**Tests.** `RetirementTest`, `UnshippedStepsTest.aJobThatIsBeingRetiredReplaysItsStepsFirst`, and six of the fixed seeds.

**Cost.** A retirement has one more record, and waits for the log twice. A drain waits for it. A job whose steps in doubt nobody can replay ends only once they are settled.

The wish is lost with a takeover or a restore of the zone, and with an election before the zone has format 8. The job then stays paused and keeps its amounts. A caller that still waits gets `may_be_paused`, and the Java client retires the job where it now is.
