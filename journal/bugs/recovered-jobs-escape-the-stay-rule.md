# Recovered jobs escaped the `stay` rule

**Found by** the tester of the core (a model).

**How it showed.** A zone was restored from a backup, and its operator set its `stay` rule again, as the manual says. `zone recover` then resumed jobs that the rule forbids. They paid on there, and `status` passed.

**Cause.** The evictor looks at every job once for each rule, and after that only at jobs that come by a Takeover. A recovery resumes a job by a Reassign, which no policy judges. It is the same mistake as [with takeovers](taken-over-job-escapes-eviction.md).

**Fix.** In a zone that has had a recovery, the evictor judges each reassigned job again. Refusing to resume such a job would leave it unpaid, with no way to move it.

**Cost.** One evaluation of the rule for each Reassign, in a recovered zone that has a `stay` rule.

**Test.** `RecoveredZoneTest.aJobThatItResumesIsEvictedIfTheStayRuleForbidsIt`.
