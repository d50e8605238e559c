# taken-over-job-escapes-eviction

**Found by** a seed of the simulator. No release had it.

**How it showed.** A job stayed in a zone whose `stay` rule forbade it, and the zone did not count it as out of place.

**Cause.** The rule changed while the sink had yet to judge the zone's Takeover. The eviction ran out of patience, named the job as left, and ended. A leader starts an eviction again only for the jobs that it found when the rule changed, since it assumed that no forbidden job can arrive later.

**Fix.** The leader also judges each job that a Takeover opens.

**Test.** `TakeoverTest.aJobIsEvictedIfTheStayRuleChangedWhileItsTakeoverWasUnjudged` failed before the fix.
