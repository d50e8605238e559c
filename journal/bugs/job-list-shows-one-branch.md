# job-list-shows-one-branch

**Found by** a reader of the write-off's fixes (a model), as a lead.

**How it showed.** Two zones disputed a job that was running in a third. `job list` had one row for it, and exited with 0. In the test that was the true one, so the disputes were hidden. By reading, a false branch at a higher epoch hid the running job instead.

**Cause.** To show a moving job once, the command keeps only the sighting with the highest epoch. Epochs order nothing between two branches.

**Fix.** Each disputed copy has a row of its own, and does not stand for the job.

**Test.** `RunbookIT.aJobIsDisputed`, which saw one row of three before the fix.

**Cost.** An id can be on several rows, all but one of them disputed.

**A second fix.** A false branch that the sink had yet to judge still stood for the job. The tester of restored zones (a model) showed that on real processes, with a restored zone that was cut off from the sink.
A zone's row now counts only if the sink's head gives that zone a part in the job. Otherwise the job is looked up from the head, which costs one more lookup for a job that moves during the list.
The three tests of `JobListTest` fail if every row counts. Its tester (a model) got each of 2,500 jobs once during a drain, beside sites of 0.4.0, and tried no restore.

**A lead that was not real.** `job list --zone` was thought to list another zone's jobs during a drain. It reads only that zone's pages, and looks no job up. The fixer of the commands (a model) ran it six times beside a drain of 1,500 jobs, and all 2,220 rows named that zone. A job that is leaving stays there as `SEALED` until its old epoch has ended.
