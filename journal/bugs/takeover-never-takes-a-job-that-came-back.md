# takeover-never-takes-a-job-that-came-back

**Found by** the check of a record of clients' calls (a model), in 0.5.0.

**How it showed.** A zone was lost with the sink. After the log's end a job had moved to its standby and back. The standby said for ever that it was about to take the job over, and the write-off never ended.

**Cause.** The leader judged by the active jobs, and the log's rule by every row. That rule skipped the job, since its row was past the sink's head.

**Fix.** `Judge` reads the same row, and calls the same rule. From format 8 the row of a job that has left yields to a Takeover, which makes the lost visit void.

**Test.** `RecoveredSinkTest.soIsAJobWhoseVisitToTheStandby…`, which fails without the fix.

**Cost.** A format, since an entry applies differently. Below it the job is left, with the true reason.
