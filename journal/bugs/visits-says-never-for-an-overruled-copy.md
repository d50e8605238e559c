# visits-says-never-for-an-overruled-copy

**Found by** the tester of the fixes to restored zones (a model), on real processes.

**How it shows.** A zone's true disks pass on a job whose Admit the sink then [overrules](true-disks-count-as-restored.md). The next zone has had its state, but `lineage visits` lists no visit there.

**Cause.** Visits follow only the sink's branch, and such a fork is no fault.

**Still open,** for lack of time. `NoWithoutProofTest.aZoneThatHadAnOverruledCopyWasVisited` is expected to fail. Visits should cover the overruled branch too, or say that they are incomplete.
