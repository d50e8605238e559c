# false-copy-fails-every-drain

**Found by** the tester of operators' tools (a model). 0.3.0 has it too.

**How it showed.** A restored zone sent a sound one 127 false copies of jobs. After the runbook's cure `status` was well, but every drain of the sound zone named those copies as left behind, and exited 1.

**Cause.** When we let a write-off end its zone's disputes, we taught that to `status` and the audit, and not to drains.

**Fix.** Drains ask the same question as `status` does (`WriteOffs.hasEndedDispute`). A job that the drain itself sealed is still named, so that its counts add up.

**Test.** `WriteOffTest.aDrainNamesAFalseCopyOnlyUntilThen`, which failed before the fix.

**Cost.** None.

**Not changed.** The copies stay, as proof. `job retire` finds a job's real holder, so it must not be used to clear one, and the runbook now says so.

**The tester of the fix** (a model) drained a zone with 45 false copies, and previewed that, with no fault.
