# late-retire-outlives-its-refused-rerun

**Found by** the tester of clients (a model), with only dropped packets.

**How it showed.** `job retire a --zone z01` got no answer. The job moved to z02, and the same command was refused. The job came back, the first call arrived, and the job ended.

**Cause.** The client refused by itself, so z01 never saw the repeat, and had no reason to doubt the copy.

`abort` and `job retry` had the same fault, which we found by reading. Their rerun goes to the job's present zone, so the first zone never hears it.

**Fix.** The three calls have a new field, `epoch`. The client sets it to the epoch at which it found the job, and a zone does nothing to a job that is at another. A job that has left and come back has a new epoch, so no earlier zone need hear the rerun. At the same epoch the calls are equal, and [the usual fence](../final-answers.md) applies.
`job retire` asks again if it meets a new epoch. If it stops for a false copy, no zone has heard it, so it now exits with 3 and claims no refusal.

**Tests.** `FinalAnswersTest.aLateAbortSpares…`, `aLateRetryDoesNotStartIt` and `aLateRetirementDoesNotEndIt` failed before the fix. So did `MoverTest.aRetryAndARetirementNameTheEpoch…` and `aRetirementThatMeetsANewEpochIsSentAgain`.

**Cost.** A leader of 0.4.0 ignores the field, and takes runs at two epochs for different calls. Until it is upgraded, it fences a copy only if the rerun found the same epoch.

**What failed.** The first fix sent the refused retirement to the named zone too. For the other two commands that would need an answer from every zone that has had the job, and one of those is usually the silent zone that the operator is aborting a move to. That fix is gone.

No tester has tried it yet.
