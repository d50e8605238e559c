# policy-set-leaves-its-eviction

**Found by** the tester of the operator's tools (a model), by reading. Rank 2.

**How it showed.** `policy set --stay` was run again with the rule in force, after another rule had changed. It exited 0 at once, without looking whether the jobs had left.

**Cause.** The reply names only the eviction of the present version, and this one belonged to an earlier version.

**Fix.** Given `--stay`, the command finds that rule's eviction among the zone's drains, and follows it. The reply keeps its meaning, so a change of another rule waits for nothing.

**Test.** The end of `DrainIT.aResidencyRuleIsPreviewed…`, which failed before the fix.

**Cost.** None.
