# node-worker-attracts-whole-drain

**Found by** the tester of clients and connectors (a model). 0.3.0 has it too.

**How it showed.** Two zones had equal Java workers, and one also ran the Node example, for another kind. A drain sent that zone 1,999 of 2,000 jobs.

**Cause.** A drain and its dry run weighed zones by their room for all kinds, and a worker that states no room counts as boundless.

**Fix.** Both weigh a zone by its room for the job's kind, against what they have sent to those same workers.

**Test.** `WorkerPoolTest.roomForAnotherKindAttractsNoJobs` failed before the fix, with 199 and 190 of 200 jobs.

**Cost.** A look-up of the kind for each job. We did not measure it.

**Turned down.** Weighing the room for one kind against the bytes sent of all kinds: jobs for a zone's other workers would then keep this kind away.

**Limits.** A stretch of neighbouring jobs goes by the kind of its first, so a rare kind that is mixed among others is spread less evenly. A worker that states no room still draws the jobs of its own kinds.

**The tester of the fix** (a model) drained two kinds at once. The one that both receivers ran split 492 to 508, where it had split 692 to 308.
