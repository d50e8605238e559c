# refused-create-stays-disputed

**Found by** the simulator, in unreleased work. The tester of the core (a model) showed it on real processes too, as backup-releases-the-true-zones-ids.

**How it showed.** A zone logged a Create, and started on a backup before the sink had that. It refused the repeated request, and gave the id back. On the true disks the sink then refused the Create, so the job never paid.

**Cause.** A restored zone cannot know that an id is unused.

**Fix.** It gives no id back.

**Test.** `RefusedCreateTest.aRestoredZoneGivesBackNoIdThatItsTrueDisksHaveUsed`, which failed before the fix.

**Cost.** An id that a restored zone has reserved stays taken, unless its true disks come back. Those may make a job that the backup had refused.

**If the zone does not notice the restore,** it still gives the id back, and a second restore can bring the Create back as a dispute that `zone recover` did not end, since the sink has no head to go on from.
A recovery now lets go of such a job and erases its state. The zone refuses to create that id again, since that would fork its tree, and says to use another zone.
`RecoveredZoneTest.aRefusedCreateThatABackupBringsBackLeavesNoDispute` failed before that.

A tester (a model) only read the first fix, and ran nothing against it.
