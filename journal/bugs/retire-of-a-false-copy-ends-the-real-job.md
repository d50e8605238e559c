# retire-of-a-false-copy-ends-the-real-job

**Found by** the tester of lost and restored zones (a model), on real processes.

**How it showed.** A restored zone listed a job that had left it. `job retire` of that row ended the real job in another zone.

**Cause.** The client retires an id wherever the sink has it, and never looked for a copy that the caller might mean.

**Fix.** The client first asks the other zones. If one disputes the job, or holds it at an epoch that is not later than the real one, the call is refused until the caller names the holder, with `--zone` or `retireIn`. The bare API already names a zone.

**Test.** `MoverTest.aJobWithAFalseCopy…` failed before the fix.

**Cost.** A retirement reads once from each other zone, and waits up to 3 s for a silent one.

**What remains.** A copy in a zone that does not answer in that time is not seen. Requiring every zone would let any one outage stop all retirements. A tester (a model) noted this by reading, and `MoverTest.aJobIsNotRetiredUnnamed…` shows it as a known bug. An untried fix is for the sink to flag each job of which it has refused a fork, and for only those to need every zone.

The tester of these fixes (a model) was refused while the copy's zone answered, and ended the real job once that zone was stopped.
