# commands-show-an-unshipped-pause-or-end

**Found by** a tester of the fixes (a model), by reading.

**How it showed.** While the storage was away, `job list --zone` showed a pause that the off-site log lacked, and `job send` said "has ended" of such a Retire. A recovery can undo both. Also, a shard that was waiting or had halted stored a site's description, and then answered with a refusal.

**Cause.** The two commands read `GetHeads`, which does not wait for the log, and ignored its `head_unshipped`. The shard gave its gate's usual answer.

**Fix.** The commands ask again with `once_shipped`. The shard answers `DEADLINE_EXCEEDED`, which leaves open what the call has changed.

**Test.** `UnknownAnswersTest.aPauseOrAnEndThatIsNotShippedIsNotShown`, and `SnapshotTest` for the description.

**Cost.** Both commands exit with 3 in that case.
