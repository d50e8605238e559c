# finalize-delays-a-sound-schedule

**Found by** the tester of [the fix for finalizing](finalize-pays-hours-early.md) (a model), on real processes. No release had it.

**How it showed.** 0.4.0 founded a sink whose clocks were 50 minutes ahead, and they were set right. Finalizing to format 6 then made each job that had not paid since 50 minutes late for good.

**Cause.** The repair ran for every shard whose date had been set back, since the data does not show whether it ever had format 4. The command warned, and went on.

**Fix.** Such a shard refuses until the operator gives `--due-times keep` or `repair`. The choice is logged with the change of format.

**Test.** `FinalizedDueTimesTest.aShardOfFormat5WhoseDateWasSetBackMovesNoDueTimeUnasked`.

**Cost.** One more option, which only such shards need.

**The tester of the fix.** No tester has tried it yet.
