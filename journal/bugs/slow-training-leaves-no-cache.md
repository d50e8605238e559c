# slow-training-leaves-no-cache

**Found by** `DistributionIT`, in a whole run at a load of 15 a core. It repeated beside 28 busy loops on two cores.

**How it showed.** Both start-up caches were empty, which records for good that training has failed. Its log ended in the middle of commands that were succeeding.

**Cause.** `WarmUp` ended itself two minutes after its start, however well it was getting on.

**Fix.** It ends itself only after two minutes with no progress.

**Test.** `WatchdogTest` in `cli` has the rule. The class is new, so only the starved `DistributionIT` was seen to fail without it.

**Cost.** On a starved machine, the first command waits until training ends. No tester has tried the fix.
