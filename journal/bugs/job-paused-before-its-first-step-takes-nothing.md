# A job that is paused before its first step takes no instruction, and nothing says why

**Found by** the tester of the operator's tools (a model).

**How it showed.** A send to such a job timed out, and blamed the zone or the sink.

**Cause.** The sink learns that a job is live from its first step. Until then it tells the zone to ask again, which never ends for a paused job.

**Fix.** The sink says that the job awaits resuming, and the zone refuses the send with that reason. Taking the instruction was the other choice, but the job might turn out not to be live, and an acknowledged instruction would then be dropped.

**Test.** `RecoveredLiveJobTest.aJobThatWasPausedBeforeItsFirstStepSaysSoToASender`.

**Cost.** None.
