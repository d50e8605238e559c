# An Abort hid a lost record, and two recoveries never ended

**Found** by seeds 712272 and 712827 at e6120eca. Fixed. Jobs stopped for good, and no step was paid twice.

A recovered sink and a restored receiver had both lost an Admit. The job had since gone back to its sender, which still had the first Seal unsettled. The sender reclaimed that Seal, and the receiver aborted it.

A recovery gives up a branch that follows a record which nobody has. It saw that by position: the sink's head was before the last record that the sink had confirmed. The Abort filled that position, so nothing seemed to be missing.
But the sink lets another verdict replace an Abort (Z1), so it could neither take the branch nor refuse it. The sender, in turn, waited for the sink before it took the Abort.

**Fix.** `LostBranches` does not count an Abort's position as filled. The test is `RecoveredSinkTest.soItDoesIfAnAbortHasTakenThatRecordsPlace`.
