# replaced-standby-withholds-its-copies

**Found by** the tester of the core (a model), in 0.5.0.

**How it showed.** A zone replaced a standby that was down, and was destroyed before the new one had its copies. The old standby came back with all of them, gave none, and said that it had no other. The write-off stranded every job.

**Cause.** It went by the last note that the holder itself had told it.

**Fix.** The shard shows the signed note of each absent zone, and the giver goes by the newer of the two. If it has yet to hear of the absence, or of the asker's policy, it says that it cannot tell.

**Not chosen.** Believing the absence's list of standbys. That would let a sink that lies have states sent to any zone.

**Not covered.** A `leave` rule that neither the giver nor the new standby ever heard does not apply. The sink has no copy of a zone's policy.

**Test.** `LastChanceTest.aStandbyGivesItsCopiesToASuccessor…`, which fails without the fix.

**Cost.** None.
