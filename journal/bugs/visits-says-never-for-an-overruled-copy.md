# visits-says-never-for-an-overruled-copy

**Found by** the tester of the fixes to restored zones (a model), on real processes.

**How it shows.** A zone's true disks pass on a job whose Admit the sink then [overrules](true-disks-count-as-restored.md). The next zone has had its state, but `lineage visits` lists no visit there.

**Cause.** Visits follow only the sink's branch, and such a fork is no fault.

**The same mistake elsewhere.** `where` gave the real job's place alone. `lineage show` and the console left the copy's records out. `departures` called a move aborted if its sender had taken an Abort that the sink then overruled. `visits` also said "never" while the zone still ran on its backup, and so could not tell of the copy. `transfers` lists only what a sender still has open, and claims nothing of the past.

**Fix.** A lineage has an `OverruledBranch` for each Abort that was signed on a backup. `visits` lists its zones as `OVERRULED`. By [the usual rule](../an-auditors-no.md), the list is complete only on the word of the Abort's zone and of each zone on the branch. `where` exits with 3 for the time in which the branch was written. The timelines mark its records as a false branch, and `departures` drops an overruled Abort.

**Tests.** `NoWithoutProofTest.aZoneThatHadAnOverruledCopyWasVisited` and the five after it failed before the fix. The finder's script and its control pass.

**Cost.** `visits` exits with 3 for a job whose move a restored zone aborted, until the true disks are back, and so for ever if they are lost. The copy's last visit has no end, so it is listed for every later period. `departures` reads one lineage for each such Abort.

**Turned down.** Exiting with 3 for every job with such a fork would have failed `where --at now`, and every search of all jobs, for ever.

**What stays,** by reading. If the sink overruled the sender's branch, only the sender and the zones after it know of that branch. While the sender is silent the lineage is read from every zone's copies, so it is missed only if those zones are silent too. While the sink is silent, `departures` gives the verdict that the sender heard.

No tester has tried the fix yet.
