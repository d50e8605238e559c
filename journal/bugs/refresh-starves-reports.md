# refresh-starves-reports

**Found by** the random simulator, on the first 600 seeds with standby copies. It was never on the main branch.

**How it showed.** A former holder kept a job's state for as long as the job ran.

**Cause.** A holder answered "ask again" while any copy of the job was on its way. The job stored a checkpoint every 5 s, and the question came every 10 s, always during a refresh.

**Fix.** Only a copy that is on its way to the asker delays the answer.

**Test.** The simulator's check that no needless copy is left at rest.
