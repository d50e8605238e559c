# write-off-lists-a-retired-job

**Found by** the tester of lost and restored zones (a model), on real processes.

**How it showed.** A job was on its way to a lost zone when its owner ran `job retire`. After the write-off the command said "retired", and the list had the job as owing. So the runbook would have made an ended job pay on.

**Cause.** A zone called a stranded job retired once it had erased its state. The list comes from the sink, whose chain takes no Retire for such a job.

**Fix.** `retired` is true only when the sink has the Retire. For a stranded job the call still erases the state, and the command exits with 1 and says that the job stays on the list.

**Test.** `WriteOffTest.aTransferToItClosesAsStranded…` failed before the fix.

**Cost.** A script that erases stranded states now gets exit 1.

**Turned down.** Letting the sink take the Retire would change a list after it was given, perhaps after the job had been created again.

The tester of these fixes (a model) got an exact list of 18 jobs in 45, and could not retire a stranded one.
