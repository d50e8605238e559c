# write-off-before-the-witnesses

**Found by** a reader of the write-off's fixes (a model), as a lead.

**How it showed.** A sink with a database starts cold with one replica down. For the first 300 ms it took a forced write-off, which it must refuse until the database has shown that no step was lost.
The list could then give last steps that were too low. Without `--force` a new leader waits 90 s anyway.

**Cause.** Until a leader has named its witnesses, it looks as if it awaited nobody. Advances and payments waited for that, and `WriteOff` did not.

**Fix.** It waits with them.

**Test.** `WitnessesTest.norBeforeTheLeaderKnowsWhomItAwaits`, in which the zone was written off before the fix.

**Cost.** Up to 300 ms for a write-off just after an election.
