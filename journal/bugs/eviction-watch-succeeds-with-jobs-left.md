# eviction-watch-succeeds-with-jobs-left

**Found by** the tester of the zones' core (a model), on real processes.

**How it showed.** `policy set --stay` exited with 0 while 854 forbidden jobs were still there.

**Cause.** The command read the eviction's end in one call and its names in another, and went by the names. The eviction started again in between, which erased them.

**Fix.** The exit code goes by the count in the reply that showed the end. If the names do not match that count, the command follows the eviction to its next end.

**Test.** `DrainWatchTest`.

**Cost.** None.

No tester has tried it yet.
