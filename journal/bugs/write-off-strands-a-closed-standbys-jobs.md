# write-off-strands-a-closed-standbys-jobs

**Found by** the tester of lost zones (a model), in 0.5.0.

**How it showed.** A drained standby was started again, closed. The write-off of its holder became final 9 s later, and stranded every job beside its copy.

**Cause.** A round that any objection had stopped counted as idle.

**Fix.** A closed, full or restored standby gives no [final no](../a-final-no.md). The command and `status` name what ends the wait, and `--give-up` strands the jobs that were listed.

**Test.** `LastChanceTest.aClosedStandbyHoldsItUp…`, which fails without the fix.

**Cost.** Such a write-off needs the operator to act.
