# drain-misses-a-taken-over-job

**Found by** a drill, and then in a second way by 3 of about 600 seeds that had takeovers. It was in no release.

**How it shows.** A drain finishes and names nothing, while the zone holds a job that it selects.

**Cause.** A drain takes the jobs that arrived before it began, and lists them once. A sender that took a job back gave it a new arrival, which was too late. A standby's job had the arrival of its Takeover, but was not among the zone's jobs until the sink had answered.

**Fix.** A sender keeps the job's arrival, as it does after a Return. A drain waits for the Takeovers that were pending when it began, and names any that the sink never judges. The first fix lost those names again, since a drain drops the names of jobs that are not in the zone. A seed found that.

**Tests.** `TakeoverTest.aDrainMovesOrNamesAJobThatItsZoneHasTakenBack` and `aDrainWaitsForAJobThatItsZoneHadBegunToTakeOver`. Two planted bugs undo the fixes.
