# job-list-shows-one-branch

**Found by** a reader of the write-off's fixes (a model), as a lead.

**How it showed.** Two zones disputed a job that was running in a third. `job list` had one row for it, and exited with 0. In the test that was the true one, so the disputes were hidden. By reading, a false branch at a higher epoch hid the running job instead.

**Cause.** To show a moving job once, the command keeps only the sighting with the highest epoch. Epochs order nothing between two branches.

**Fix.** Each disputed copy has a row of its own, and does not stand for the job.

**Test.** `RunbookIT.aJobIsDisputed`, which saw one row of three before the fix.

**Cost.** An id can be on several rows, all but one of them disputed. A false branch that the sink has yet to judge can still stand for the job.
