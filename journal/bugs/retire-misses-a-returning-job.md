# retire-misses-a-returning-job

**Found by** the tester that checked a record of requests (a model).

**How it showed.** With no fault, `retire` answered "not retired" for a job that was just back from an aborted move, and the job paid on.

**Cause.** The Retire passed the job over as sealed, a later command of the same entry brought it back, and the reply was made from the state after the whole entry. The client saw a held job, and stopped.

**Fix.** If the job is here once the entry has been applied, the leader logs the Retire again. That also covers a Retire just ahead of a Create, an Admit or a stranding.

**Test.** `FinalAnswersTest.aRetireThatSharesAnEntryWithTheJobsReturnRetiresIt`, which failed before the fix.

**Cost.** One more entry in that case.
