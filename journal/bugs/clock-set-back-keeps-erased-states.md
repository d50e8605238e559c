# clock-set-back-keeps-erased-states

**Found by** the tester of the clients (a model), on real processes.

**How it showed.** One replica was down, and another's clock was set back by 30 minutes. That one's log still had a job's state 333 s after the job had left.

**Cause.** A segment is kept for an absent member while it is young, and one that was dated in the future counted as young.

**Fix.** `FileAge` takes the larger of a file's ages by the wall clock, in either direction, and by the monotonic clock.

**The rest of its kind.** A small jump back could put off the purge of the rows, and a large one the check of their tables for damage. Neither does now.

**Test.** `SegmentLogTest.aSegmentFromBeforeTheClockWasSetBackIsKeptNoLonger`, which failed before.

**Cost.** After a jump in either direction, an absent member may need a copy of the rows.

**The tester of the fix.** No tester has tried it yet.
