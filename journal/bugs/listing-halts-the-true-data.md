# A read at a restored copy halts the true data

**Found by** the review of 0.4.0 (a model), and then on real processes.

**How it showed.** Someone ran `status` for a written-off zone, at a copy that had decided nothing. The true data halted for good when it was put back.

**Cause.** The list waited until every entry was shipped, and so put the copy's election in the log.

**Fix.** Lists and acknowledgements wait for the last entry that decided something. That one is shipped anyway.

**Test.** `OffsiteLogTest.listingStrandedJobsShipsNothing` fails without the fix.

**Cost.** None.

**The tester of the fix.** No tester has tried it yet.
