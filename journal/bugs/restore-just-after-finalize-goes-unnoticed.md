# restore-just-after-finalize-goes-unnoticed

**Found by** a tester of upgrades and restores (a model), on real processes.

**How it showed.** A zone was restored to before an upgrade, with no record written since. Its peers raised alarms, but it went on creating and moving jobs.

**Cause.** Peers showed only a field that format 5 added, and that stayed empty until the zone's tree grew.

**Fix.** A peer shows the checkpoint that it witnessed, if that is the larger.

**Test.** `MistakenRestoreTest.aPeerShowsTheCheckpointThatItWitnessedBeforeItWasFinalized`.

**Cost.** None.

No tester has tried the fix yet.
