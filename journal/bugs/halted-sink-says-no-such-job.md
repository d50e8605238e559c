# A halted sink says that there is no such job

**Found by** the tester of clients (a model). For a job that was created after the backup, and had paid, `job show`, `move`, `job retire` and `payments` exited with 2, and said to check the id or create it.

**Cause.** [Only the sink](silent-sink-makes-a-job-unknown.md) may say so, and the client ignored the flag that marks a halted shard's heads.

**Fix.** The client takes a halted shard as it takes a silent one, and asks the zones. `payments JOB` exits with 3 if such a shard lacks the job.

**Tests.** `MoverTest.norCanAHaltedOne`, which failed before, and a line in `RestoredSinkIT`.

**Cost.** A mistyped id gets exit 3 while its shard is halted.
